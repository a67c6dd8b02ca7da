"""A page that plays a timed show, and the check of its sync."""

import statistics
import unittest
from contextlib import ExitStack

from local_cluster import wait_until
from recording import Recording, record_beeps, take_recording
from viewing_session import ViewingSession

MAX_SKEW_S = 0.04
# A busy machine delays single callbacks of the probe, so sync is the median of this many beeps.
BEEP_COUNT = 7
STATE_EXPRESSION = """[player.state, player.marks, video.readyState, video.playbackRate, video.currentTime,
  Array.from(video.buffered, (_, index) => [video.buffered.start(index), video.buffered.end(index)]),
  video.error?.message, probe.records.pictures.at(-1)]"""


class SyncFixture(unittest.TestCase):
    program = ""
    browser_name = ""
    source_height = 180

    def setUp(self) -> None:
        self.session = ViewingSession(self.enterContext(ExitStack()), self.program, self.browser_name)
        self.browser = self.session.browser
        self.encoder = self.session.start_encoder(height=self.source_height)
        self.session.open_player()
        self.addCleanup(lambda: print("final state:", self.browser.evaluate_expression(STATE_EXPRESSION)))
        record_beeps(self.browser)
        self.recording = Recording([], [], [], [])

    def expect_sync(self, step: str) -> None:
        self.recording.extend(take_recording(self.browser))
        recording = Recording([], [], [], [])

        def has_enough_beeps() -> bool:
            recording.extend(take_recording(self.browser))
            return len(recording.get_skews_s()) >= BEEP_COUNT

        wait_until(has_enough_beeps, f"beeps with their pictures after step={step}")
        print(f"{step}: skews_ms={[round(1000 * skew) for skew in recording.get_skews_s()]}")
        self.assertLessEqual(abs(statistics.median(recording.get_skews_s())), MAX_SKEW_S, step)
        self.recording.extend(recording)
