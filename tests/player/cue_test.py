"""Sends cues through the admin API, and watches them on both transports of a browser while nodes fail.

Usage: PYTHONPATH=tools/player_bench cue_test.py TRACKSPLIT BROWSER [UNITTEST_ARGUMENT...]
"""

import itertools
import json
import signal
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from browsers import wait_for_page
from viewing_session import CHANNEL, ViewingSession

CUE_INTERVAL_S = 0.21
MEDIA_TIME_MARGIN_S = 10
# A browser's frame times are rounded.
ROUNDING_S = 0.001
# Records each event with the media times of the frame that is shown with it and of the one before. The
# probe's callback for a frame is registered after the player's.
RECORD_CUES_SCRIPT = """window.records = [player, new player.constructor(
    Object.assign(document.body.appendChild(document.createElement('video')), { muted: true }),
    { ...Object.fromEntries(new URLSearchParams(location.search)), transport: 'hls' })].map((each, index) => {
  const video = document.querySelectorAll('video')[index];
  const record = { player: each, events: [], frameTime: null };
  each.addEventListener('metadata', ({ detail }) =>
    record.events.push({ ...detail, previousTime: record.frameTime }));
  video.requestVideoFrameCallback(function recordFrame(_, { mediaTime }) {
    video.requestVideoFrameCallback(recordFrame);
    record.frameTime = mediaTime + (each.hls ? record.timeOffset : 0);
    for (const event of record.events) event.time ??= record.frameTime;
  });
  each.addEventListener('change', () => {
    const time = each.hls?.streamController.initPTS.at(-1);
    if (time) record.timeOffset = time.baseTime / time.timescale;
  });
  return record;
}); 0"""


class CueTest(unittest.TestCase):
    program = ""
    browser_name = ""

    def setUp(self) -> None:
        self.session = ViewingSession(self.enterContext(ExitStack()), self.program, self.browser_name,
                                      edge_count=3)
        self.browser = self.session.browser
        self.session.start_encoder(height=180)
        self.session.open_player()

    def send_cue(self, data: dict[str, Any]) -> dict[str, Any]:
        output = self.session.cluster.run_command("channel", "metadata", CHANNEL, json.dumps(data), "--json")
        return dict(json.loads(output))

    def inject_faults(self, interval_s: float) -> None:
        cluster = self.session.cluster
        for fault, role in itertools.product((signal.SIGSTOP, signal.SIGKILL), ("merger", "edge")):
            time.sleep(interval_s)
            name = self.session.find_node(role)
            cluster.signal_node(name, fault)
            if fault == signal.SIGSTOP:
                time.sleep(1.5)
                cluster.signal_node(name, signal.SIGCONT)

    def check_cues_under_faults(self, cue_count: int) -> None:
        first = self.send_cue({"number": -1})
        wait_for_page(self.browser, "player.metadata?.number == -1")
        self.browser.evaluate_expression(RECORD_CUES_SCRIPT)
        wait_for_page(self.browser, "records[1].events.length == 1")

        def send_in_turn(number: int, start_s: float) -> dict[str, Any]:
            time.sleep(max(0, start_s + number * CUE_INTERVAL_S - time.monotonic()))
            return {**self.send_cue({"number": number}), "number": number}

        with ThreadPoolExecutor(8) as pool:
            answers = pool.map(send_in_turn, range(cue_count), itertools.repeat(time.monotonic()))
            self.inject_faults(cue_count * CUE_INTERVAL_S / 6)
            expected = {(cue["id"], cue["at_us"], cue["number"]) for cue in answers}
        last = self.send_cue({"number": cue_count})
        wait_for_page(self.browser, f"records.every(({{ events }}) => events.at(-1).id == '{last['id']}')")

        frames, hls = self.browser.evaluate_expression("records.map(({ events }) => events.slice(0, -1))")
        self.assertEqual(hls.pop(0)["id"], first["id"])
        for transport, events in (("frames", frames), ("hls", hls)):
            with self.subTest(transport):
                self.assertCountEqual([(each["id"], each["atUs"], each["data"]["number"]) for each in events],
                                      expected)
                for event in events:
                    cue_time = event["atUs"] / 1e6 + MEDIA_TIME_MARGIN_S
                    self.assertLess(event["previousTime"], cue_time + ROUNDING_S, event)
                    self.assertGreater(event["time"], cue_time - ROUNDING_S, event)

    def test_cues_fire_once_with_their_frames_while_nodes_fail(self) -> None:
        self.check_cues_under_faults(80)

    def test_thousand_cues_fire_once_with_their_frames_while_nodes_fail(self) -> None:
        self.check_cues_under_faults(1000)

    def test_card_is_text_above_the_captions_and_reaches_a_late_viewer(self) -> None:
        title = "<img src=x onerror=alert(1)> Kettle"
        self.send_cue({"title": title, "price": "$29", "url": "javascript:alert(1)"})
        for transport in ("frames", "hls"):
            self.session.open_player(f"transport={transport}")
            wait_for_page(self.browser, "!card.hidden")
            self.assertEqual(self.browser.evaluate_expression("[card.textContent, card.href]"),
                             [f"{title}$29", ""])
            self.assertTrue(self.browser.evaluate_expression(
                "card.getBoundingClientRect().bottom < video.getBoundingClientRect().top + "
                "0.6 * video.clientHeight"))
        self.send_cue({})
        wait_for_page(self.browser, "card.hidden")


if __name__ == "__main__":
    CueTest.program, CueTest.browser_name = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
