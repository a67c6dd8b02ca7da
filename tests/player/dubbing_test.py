"""Watches the example http_dub in a browser while its processors are killed in the middle of sentences.

Usage: PYTHONPATH=tools/player_bench dubbing_test.py TRACKSPLIT BROWSER [UNITTEST_ARGUMENT...]
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import unittest
from contextlib import ExitStack, closing
from pathlib import Path

from browsers import start_browser, wait_for_page
from local_cluster import LocalCluster, wait_until

ROOT = Path(__file__).resolve().parents[2]
# Replaces the recognizer, whose words differ between runs. Each 500 ms of source time is a numbered word, and
# six words are a sentence, so every failure is in the middle of one.
COUNTING_MODEL = """#!/usr/bin/env -S tracksplit-audio-model python3
import json, os, sys
sys.stdin.buffer.readline()
os.write(3, b'{"mode": "annotate"}\\n')
words = {}
for line in sys.stdin.buffer:
    block = json.loads(line)
    sys.stdin.buffer.read(2 * block["sample_count"])
    word = block["timestamp_us"] // 500_000
    if words and word // 6 != min(words) // 6:
        block["sentences"] = [{"text": " ".join(map(str, words))}]
        words = {}
    words.setdefault(word, block["timestamp_us"])
    os.write(3, json.dumps({**block, "replay_from_us": min(words.values())}).encode() + b"\\n")
"""
RECORD_SUBTITLES = """window.subtitles = []; setInterval(() => {
  for (const track of video.textTracks) {
    const text = [...(track.activeCues ?? [])].at(-1)?.text;
    if (text?.endsWith(' es') && text !== subtitles.at(-1)) subtitles.push(text);
  }
}, 50)"""


class DubbingTest(unittest.TestCase):
    program = ""
    browser_name = ""

    def setUp(self) -> None:
        stack = self.enterContext(ExitStack())
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        service = stack.enter_context(subprocess.Popen(
            [sys.executable, ROOT / "tests/media/stages/mock_translation_service.py"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        assert service.stdout
        config = (ROOT / "deploy/examples/http_dub.toml").read_text()
        config = config.replace(":8500/", f":{service.stdout.readline().strip()}/")
        (directory / "config.toml").write_text(config.replace('kind = "transcribe"', 'kind = "count"'))
        (directory / "tracksplit-stage-http_dub").symlink_to(ROOT / "deploy/examples/http_dub.py")
        (directory / "tracksplit-stage-count").write_text(COUNTING_MODEL)
        (directory / "tracksplit-stage-count").chmod(0o755)
        os.environ["PATH"] = f"{Path(self.program).resolve().parent}:{os.environ['PATH']}"
        self.cluster = stack.enter_context(closing(LocalCluster(
            self.program, "--audio-processors=5", f"--config={directory}/config.toml",
            f"--stage-directory={directory}")))
        encoder = stack.enter_context(subprocess.Popen(
            ["ffmpeg", *"-v error -nostdin -re -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine=r=48000 "
             "-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac -f flv".split(),
             f"rtmp://{self.cluster.get_addresses('rtmp')['ingest-0']}/live/news"]))
        stack.callback(encoder.kill)
        self.browser = stack.enter_context(closing(start_browser(self.browser_name, directory / "profile")))

    def open_player(self, transport: str) -> None:
        address = self.cluster.get_addresses("http")["edge-0"]
        self.browser.open_page(f"http://{address}/?channel=news&transport={transport}")
        wait_for_page(self.browser, "player.languages.length == 3 && video.currentTime > 16")
        self.browser.evaluate_expression(f"player.showsCaptions = true; {RECORD_SUBTITLES}")

    def kill_holder(self, track: str) -> None:
        def find_holder() -> str | None:
            text = self.cluster.run_command("channel", "inspect", "news")
            names = re.findall(rf"^{track} +(audio-processor-\d+)", text, re.MULTILINE)
            return next((name for name in names if name in self.cluster.process_ids), None)

        self.cluster.signal_node(wait_until(find_holder, f"a holder of track={track}"), signal.SIGKILL)

    def expect_every_word(self, sentence_count: int) -> None:
        subtitles = wait_for_page(self.browser, f"subtitles.length >= {sentence_count} && subtitles")
        words = [int(word) for word in re.findall(r"-?\d+", " ".join(subtitles))]
        self.assertEqual(words, list(range(words[0], words[-1] + 1)))

    def test_dubbing_loses_no_word_when_processors_are_killed(self) -> None:
        self.open_player("frames")
        self.browser.evaluate_expression("window.liveOffset = video.currentTime - performance.now() / 1000;"
                                         "player.language = 'es'")
        lag = "liveOffset + performance.now() / 1000 - video.currentTime"
        self.expect_every_word(1)
        self.assertGreater(self.browser.evaluate_expression(lag), 8)
        self.kill_holder("transcribe")
        self.expect_every_word(3)
        self.kill_holder("dub.es")
        self.expect_every_word(12)
        self.browser.evaluate_expression("player.language = 'original'")
        wait_for_page(self.browser, f"{lag} < 4")

    def test_delayed_language_plays_over_hls(self) -> None:
        self.open_player("hls")
        self.browser.evaluate_expression("player.language = 'es'")
        self.expect_every_word(4)


if __name__ == "__main__":
    DubbingTest.program, DubbingTest.browser_name = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
