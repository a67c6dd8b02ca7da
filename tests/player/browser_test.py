"""Watches a cluster of processes frame by frame in a browser. measure_player.py checks delay and freezes.

Usage: PYTHONPATH=tools/player_bench browser_test.py TRACKSPLIT BROWSER [UNITTEST_ARGUMENT...]
"""

import signal
import statistics
import sys
import unittest
from dataclasses import replace
from itertools import pairwise

from browsers import wait_for_page
from sync_fixture import BEEP_COUNT, MAX_SKEW_S, SyncFixture
from timed_encoder import FRAME_RATE
from viewing_session import ROLES


class BrowserTest(SyncFixture):
    def test_faults_of_each_role_lose_no_frame_and_keep_sync(self) -> None:
        self.expect_sync("start")
        self.browser.evaluate_expression("player.language = 'fr'")
        self.expect_sync("language switch")
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            for role in ROLES:
                name = self.session.find_node(role)
                self.session.cluster.signal_node(name, fault)
                self.expect_sync(f"{fault.name} {name}")
                if fault == signal.SIGSTOP:
                    self.session.cluster.signal_node(name, signal.SIGCONT)

        appends = self.recording.appends
        self.assertGreater(len(appends), len(ROLES) * (BEEP_COUNT - 1) * FRAME_RATE)
        self.assertEqual(self.recording.find_sequence_errors(), [])
        for faulty_appends in (appends[:50] + appends[51:], appends[:51] + appends[50:]):
            self.assertEqual(len(replace(self.recording, appends=faulty_appends).find_sequence_errors()), 1)
        shown_indexes = [each.frame_index for each in self.recording.pictures if each.frame_index is not None]
        self.assertEqual(shown_indexes, sorted(shown_indexes))
        shifted = replace(self.recording, beep_times_s=[time + 0.1 for time in self.recording.beep_times_s])
        self.assertGreater(statistics.median(shifted.get_skews_s()), MAX_SKEW_S)

    def test_encoders_and_incarnations_change_under_one_page(self) -> None:
        cluster = self.session.cluster
        self.expect_sync("start")
        cluster.signal_node("ingest-0", signal.SIGKILL)
        self.session.start_encoder("ingest-1", height=144)
        wait_for_page(self.browser, "video.videoHeight == 144")
        self.expect_sync("new encoder")
        self.session.start_encoder("ingest-2", height=216)
        cluster.signal_node("ingest-1", signal.SIGSTOP)
        wait_for_page(self.browser, "video.videoHeight == 216")
        self.expect_sync("backup encoder for a paused ingest")
        cluster.signal_node("ingest-1", signal.SIGCONT)
        self.expect_sync("resumed ingest")
        self.assertEqual(self.browser.evaluate_expression("video.videoHeight"), 216)
        decode_times_s = [append.decode_time_s for append in self.recording.appends]
        self.assertEqual(decode_times_s, sorted(set(decode_times_s)))

        self.recording.appends.clear()
        self.expect_sync("before the takeover")
        self.session.force_takeover()
        self.expect_sync("new incarnation")
        # Decode-only frames are microseconds apart.
        self.recording.appends = [append for append, later in pairwise(self.recording.appends)
                                  if not 0 < later.decode_time_s - append.decode_time_s < 0.001]
        self.assertEqual(self.recording.find_sequence_errors(), [])
        for name in ("video-processor-0", "video-processor-1"):
            cluster.signal_node(name, signal.SIGKILL)
        wait_for_page(self.browser, "fallback.textContent.includes('Picture withheld') && "
                                    "probe.records.pictures.at(-1)[2] === null")
        self.assertEqual(self.browser.evaluate_expression("[location.protocol, player.transport]"),
                         ["https:", "frames"])


if __name__ == "__main__":
    BrowserTest.program, BrowserTest.browser_name = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
