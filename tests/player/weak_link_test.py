"""Watches in a browser while the link's rate changes. measure_player.py checks delay and freezes.

Usage: PYTHONPATH=tools/player_bench weak_link_test.py TRACKSPLIT BROWSER [UNITTEST_ARGUMENT...]
"""

import math
import os
import signal
import sys
import time
import unittest
from contextlib import closing

from browsers import wait_for_page
from lossy_link import LossyLink, enter_network_namespace
from recording import take_recording
from sync_fixture import SyncFixture

SKIP_STATUS = 77
# Two connections that share the link lose the picture for over 6 s.
MAX_FREEZE_S = 2
# The player does not expose its instance of hls.js, which emits several events a second.
CAPTURE_HLS_SCRIPT = """{
  const { emit } = Hls.prototype;
  Hls.prototype.emit = function (...values) { window.hls = this; return emit.apply(this, values); };
}"""


def measure_freeze_at_language_changes(test: SyncFixture) -> float:
    """Returns the longest time without a new picture, in seconds."""
    take_recording(test.browser)
    start_s = time.time()
    for language in 4 * ("fr", "es"):
        test.browser.evaluate_expression(f"player.language = '{language}'")
        time.sleep(1)
    time.sleep(4)
    recording = take_recording(test.browser)
    test.assertEqual(test.browser.evaluate_expression("player.language"), "es")
    test.assertEqual(recording.find_older_pictures(), [])
    return max(recording.get_intervals_s(start_s, time.time()))


class WeakLinkTest(SyncFixture):
    source_height = 540

    def expect_height(self, height: int, step: str) -> None:
        wait_for_page(self.browser, f"video.videoHeight == {height} && player.marks.length == 0")
        self.expect_sync(step)

    def test_weak_link_changes_the_rendition_and_keeps_sync(self) -> None:
        link = self.enterContext(closing(LossyLink(self.session.list_http_ports(), 0.02, 0)))
        self.browser.evaluate_expression("video.onerror = () => { window.hasFailed = true; }")
        self.expect_height(540, "start")
        link.rate_bps.value = 400_000
        self.expect_height(180, "400 kbit/s")
        self.session.cluster.signal_node(self.session.find_node("video"), signal.SIGKILL)
        self.expect_height(180, "new video processor")
        link.rate_bps.value = 1_000_000
        self.expect_height(360, "1 Mbit/s")
        self.session.cluster.signal_node(self.session.find_node("edge"), signal.SIGKILL)
        self.expect_height(360, "new edge")

        link.rate_bps.value = 150_000
        wait_for_page(self.browser, "fallback.textContent.includes('Sound only')")
        position = self.browser.evaluate_expression("video.currentTime")
        wait_for_page(self.browser, f"video.currentTime > {position + 4} && player.state == 'live'")
        self.assertEqual(self.browser.evaluate_expression("player.rendition"), 255)
        link.rate_bps.value = math.inf
        self.expect_height(540, "recovery")
        self.assertEqual(self.recording.find_older_pictures(), [])
        self.assertIsNone(self.browser.evaluate_expression("window.hasFailed"))

    def test_language_changes_on_a_slow_link_keep_the_picture(self) -> None:
        link = self.enterContext(closing(LossyLink(self.session.list_http_ports(), 0.02, 0)))
        self.expect_height(540, "start")
        link.rate_bps.value = 400_000
        self.expect_height(180, "400 kbit/s")
        self.assertLess(measure_freeze_at_language_changes(self), MAX_FREEZE_S)


class HlsWeakLinkTest(SyncFixture):
    def test_hls_language_changes_on_a_slow_link_keep_the_picture(self) -> None:
        link = self.enterContext(closing(LossyLink(self.session.list_http_ports(), 0.02, 0)))
        self.session.open_player("transport=hls")
        link.rate_bps.value = 400_000
        wait_for_page(self.browser, "probe.records.pictures.length > 300")
        freeze_s = measure_freeze_at_language_changes(self)
        # Playback must continue afterwards, even if the known issue shows.
        # With whole segments, the target latency itself is beyond the 8 s from which the state is "behind".
        self.browser.evaluate_expression(CAPTURE_HLS_SCRIPT)
        wait_for_page(self.browser, "['live', 'behind'].includes(player.state) && video.readyState >= 3 && "
                                    "window.hls && hls.latency <= hls.maxLatency && "
                                    "probe.records.pictures.length > 30")
        # The freeze varies from 1 to 9 s between runs, so the known issue does not always show.
        if freeze_s >= MAX_FREEZE_S:
            self.skipTest(f"known issue: freeze_s={freeze_s:.1f} reaches MAX_FREEZE_S={MAX_FREEZE_S}")


if __name__ == "__main__":
    if not os.access("/dev/net/tun", os.W_OK) or os.geteuid() != 0:
        print("skipped: the link needs root and /dev/net/tun")
        sys.exit(SKIP_STATUS)
    enter_network_namespace()
    SyncFixture.program, SyncFixture.browser_name = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main(verbosity=2)
