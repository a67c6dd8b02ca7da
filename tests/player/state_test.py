"""Compares the player's state with the picture that it shows, while encoders, edges and channels fail.

Usage: PYTHONPATH=tools/player_bench state_test.py TRACKSPLIT BROWSER [UNITTEST_ARGUMENT...]
"""

import math
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import ExitStack

from browsers import wait_for_page
from local_cluster import wait_until
from recording import take_recording
from viewing_session import CHANNEL, ViewingSession

# The player reports a stall after 250 ms, and the element itself only after 1.5 s.
MAX_LIVE_FREEZE_MS = 1000
MAX_LIVE_DELAY_S = 2.5
RECORD_STATES_SCRIPT = """{
  window.states = new Set([player.state]);
  player.addEventListener('change', () => states.add(player.state));
}"""
MEASURE_LIVE_FREEZE_SCRIPT = """{
  let [position, changeTime] = [NaN, 0];
  window.maxLiveFreezeMs = 0;
  setInterval(() => {
    const now = performance.now();
    if (video.currentTime != position || player.state != 'live') changeTime = now;
    position = video.currentTime;
    maxLiveFreezeMs = Math.max(maxLiveFreezeMs, now - changeTime);
  }, 20);
}"""
# Records each caption with the height of the picture below it.
RECORD_CAPTIONS_SCRIPT = """{
  window.captions = {};
  const recordCaptions = (_, { height, mediaTime }) => {
    const cues = [...video.textTracks].flatMap(({ cues }) => [...cues ?? []]);
    for (const { startTime, endTime, text } of cues) {
      if (startTime <= mediaTime && mediaTime < endTime) captions[text] = height;
    }
    video.requestVideoFrameCallback(recordCaptions);
  };
  video.requestVideoFrameCallback(recordCaptions);
}"""
SPEECH_TEXT = "Welcome to the evening news today we talk about the weather and the people in the city"


class StateTest(unittest.TestCase):
    program = ""
    browser_name = ""

    def setUp(self) -> None:
        self.session = ViewingSession(self.enterContext(ExitStack()), self.program, self.browser_name)
        self.browser = self.session.browser
        self.evaluate_expression = self.browser.evaluate_expression

    def expect_playback(self) -> None:
        take_recording(self.browser)
        wait_for_page(self.browser, "player.state == 'live' && probe.records.pictures.length > 60")

    def test_hls_dropout_repeats_no_picture(self) -> None:
        encoder = self.session.start_encoder(height=180)
        self.session.open_player("transport=hls")
        self.expect_playback()
        self.evaluate_expression(RECORD_STATES_SCRIPT)
        encoder.close()
        # Longer than the timeout of a playlist reload. The channel ends after 15 s.
        time.sleep(9)
        with self.subTest("timeout"):
            self.assertNotIn("reconnecting", self.evaluate_expression("[...states]"))
        self.evaluate_expression("player.playLive()")
        time.sleep(2)
        self.session.start_encoder(height=144)
        wait_for_page(self.browser, "video.videoHeight == 144 && player.state == 'live'")
        recording = take_recording(self.browser)
        recording.pictures = [picture for picture in recording.pictures if picture.height == 180]
        self.assertEqual(recording.find_older_pictures(), [])

    def test_hls_takeover_repeats_no_picture(self) -> None:
        self.session.start_encoder(height=180)
        self.session.open_player("transport=hls")
        self.expect_playback()
        self.evaluate_expression(RECORD_STATES_SCRIPT)
        first_url = self.evaluate_expression("player.hls.levels[0].uri")
        self.session.force_takeover()
        wait_for_page(self.browser, f"player.hls?.levels[0] && player.hls.levels[0].uri != '{first_url}'")
        recording = take_recording(self.browser)
        wait_for_page(self.browser, "player.state == 'live' && probe.records.pictures.length > 60")
        recording.extend(take_recording(self.browser))
        self.assertEqual(recording.find_older_pictures(), [])
        self.assertNotIn("ended", self.evaluate_expression("[...states]"))

    def test_hls_end_shows_no_older_picture_at_a_restart(self) -> None:
        self.session.start_encoder(height=180)
        self.session.open_player("transport=hls")
        self.expect_playback()
        time.sleep(6)
        self.session.cluster.run_command("channel", "end", CHANNEL)
        wait_for_page(self.browser, "player.state == 'ended' && video.duration - video.currentTime < 0.5")
        for _ in range(5):
            self.evaluate_expression("player.playLive()")
            time.sleep(1.5)
        self.assertEqual(take_recording(self.browser).find_older_pictures(), [])

    def test_suspended_encoder_is_not_live_while_frozen_or_behind(self) -> None:
        encoder = self.session.start_encoder(height=180)
        self.session.open_player()
        self.expect_playback()

        def measure_arrival_delay_s() -> float:
            """Includes the constant offset between the wall clock and the media time."""
            appends = take_recording(self.browser).appends
            return min((append.time_s - append.decode_time_s for append in appends), default=math.inf)

        normal_delay_s = measure_arrival_delay_s()
        self.evaluate_expression(MEASURE_LIVE_FREEZE_SCRIPT)
        encoder.send_signal(signal.SIGSTOP)
        time.sleep(6)
        take_recording(self.browser)
        encoder.send_signal(signal.SIGCONT)
        with self.subTest("frozen"):
            self.assertLess(self.evaluate_expression("maxLiveFreezeMs"), MAX_LIVE_FREEZE_MS)
        wait_until(lambda: measure_arrival_delay_s() < normal_delay_s + 0.5, "the end of the backlog")
        time.sleep(4)
        self.expect_playback()
        self.assertLess(min(take_recording(self.browser).get_delays_s(encoder.origin_s)), MAX_LIVE_DELAY_S)

    def test_second_destroy_leaves_the_next_player_running(self) -> None:
        self.session.start_encoder(height=180)
        self.session.open_player()
        self.evaluate_expression("""{
            player.destroy();
            window.nextPlayer =
              new player.constructor(video, Object.fromEntries(new URLSearchParams(location.search)));
        }""")
        wait_for_page(self.browser, "nextPlayer.state == 'live'")
        self.assertGreater(self.evaluate_expression("player.destroy(); video.readyState"), 0)
        position = self.evaluate_expression("video.currentTime")
        wait_for_page(self.browser, f"video.currentTime > {position + 1} && nextPlayer.state == 'live'")

    def test_dead_edge_is_no_lost_connection_while_another_answers(self) -> None:
        self.session.open_page()
        wait_for_page(self.browser, "player.state == 'offline' && "
                      "performance.getEntries().some(({ name }) => name.includes('/edges'))")
        self.evaluate_expression(RECORD_STATES_SCRIPT)
        self.session.cluster.signal_node("edge-1", signal.SIGKILL)
        # The player asks a failed edge again every 6 s.
        time.sleep(14)
        self.assertEqual(self.evaluate_expression("[...states]"), ["offline"])

    def test_paused_picture_is_discarded_at_a_stop(self) -> None:
        self.session.start_encoder(height=180)
        self.session.open_player()
        self.expect_playback()
        self.evaluate_expression("video.pause()")
        wait_for_page(self.browser, "player.state == 'paused' && video.readyState > 0")
        self.session.cluster.run_command("channel", "stop", CHANNEL)
        wait_for_page(self.browser, "player.state == 'stopped' && video.readyState == 0")

    def publish_audio(self, audio_input: str, height: int) -> subprocess.Popen[bytes]:
        encoder = self.enterContext(subprocess.Popen(
            (f"ffmpeg -nostdin -v fatal -re -f lavfi -i testsrc2=s={height * 16 // 9}x{height}:r=30 "
             f"-re {audio_input} -c:v libx264 -preset veryfast -tune zerolatency -g 60 -c:a aac -ar 48000 "
             f"-f flv {self.session.make_publish_url()}").split()))
        self.addCleanup(encoder.kill)
        return encoder

    def test_encoder_restart_shows_no_old_caption(self) -> None:
        speech_path = self.enterContext(tempfile.NamedTemporaryFile(suffix=".wav")).name
        subprocess.run(["espeak-ng", "-s", "150", "-w", speech_path, SPEECH_TEXT], check=True)
        encoder = self.publish_audio(f"-stream_loop -1 -i {speech_path}", 180)
        self.session.open_page()
        self.evaluate_expression(RECORD_CAPTIONS_SCRIPT)
        wait_for_page(self.browser, "Object.keys(captions).length >= 3")
        encoder.kill()
        time.sleep(7)
        self.publish_audio("-f lavfi -i anullsrc=cl=mono", 144)
        wait_for_page(self.browser, "video.videoHeight == 144")
        position = self.evaluate_expression("video.currentTime")
        wait_for_page(self.browser, f"video.currentTime > {position + 4} && player.state == 'live'")
        captions = self.evaluate_expression("captions")
        self.assertEqual([text for text, height in captions.items() if height == 144], [])


if __name__ == "__main__":
    StateTest.program, StateTest.browser_name = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main(verbosity=2)
