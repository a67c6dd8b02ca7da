"""Derives delay, freezes, sync and lost frames from the records of probe.js."""

import math
import statistics
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

from browsers import Browser, Chromium, wait_for_page
from timed_encoder import BEEP_INTERVAL_S, FRAME_RATE

FREEZE_THRESHOLD_S = 0.15
MIN_CLOCK_SAMPLE_COUNT = 5
PROBE_SCRIPT = Path(__file__).with_name("probe.js").read_text()


class Picture(NamedTuple):
    display_time_s: float
    media_time_s: float
    # None if the picture is withheld.
    frame_index: int | None
    height: int


class Append(NamedTuple):
    """A video fragment that the player has appended."""
    time_s: float
    decode_time_s: float
    composition_offset_s: float


@dataclass
class Recording:
    pictures: list[Picture]
    # The audio clock, and the index of the frame that was shown then.
    clock_samples: list[tuple[float, int]]
    # On the audio clock.
    beep_times_s: list[float]
    appends: list[Append]

    def extend(self, later: "Recording") -> None:
        self.pictures += later.pictures
        self.clock_samples += later.clock_samples
        self.beep_times_s += later.beep_times_s
        self.appends += later.appends

    def get_delays_s(self, origin_s: float) -> list[float]:
        return [picture.display_time_s - origin_s - picture.frame_index / FRAME_RATE
                for picture in self.pictures if picture.frame_index is not None]

    def get_buffer_times_s(self) -> list[float]:
        """Returns how long each picture was in the browser."""
        append_times_s = {round((each.decode_time_s + each.composition_offset_s) * FRAME_RATE): each.time_s
                          for each in self.appends}
        return [picture.display_time_s - append_times_s[key] for picture in self.pictures
                if (key := round(picture.media_time_s * FRAME_RATE)) in append_times_s]

    def get_intervals_s(self, start_s: float, end_s: float) -> list[float]:
        """Returns the times between new pictures. A withheld one is not new."""
        first_times = {picture.frame_index: picture.display_time_s
                       for picture in reversed(self.pictures) if picture.frame_index is not None}
        times = sorted([start_s, *first_times.values(), end_s])
        return [later - earlier for earlier, later in pairwise(times)]

    def get_skews_s(self) -> list[float]:
        """Returns by how much each beep followed its picture."""
        skews = []
        for beep_time_s in self.beep_times_s:
            positions_s = [(frame_index + 0.5) / FRAME_RATE + beep_time_s - time_s
                           for time_s, frame_index in self.clock_samples if abs(time_s - beep_time_s) < 0.1]
            if len(positions_s) >= MIN_CLOCK_SAMPLE_COUNT:
                skews.append(math.remainder(statistics.median(positions_s), BEEP_INTERVAL_S))
        return skews

    def find_older_pictures(self) -> list[int]:
        """Returns the index of each picture that was shown after a later one."""
        indexes = [picture.frame_index for picture in self.pictures if picture.frame_index is not None]
        max_indexes: list[int] = list(accumulate(indexes, lambda left, right: max(left, right)))
        return [index for index, max_index in zip(indexes, max_indexes) if index < max_index]

    def find_sequence_errors(self) -> list[tuple[float, float]]:
        """Returns the decode times around each lost, repeated or reordered frame."""
        return [(earlier, later) for earlier, later in pairwise(each.decode_time_s for each in self.appends)
                if round((later - earlier) * FRAME_RATE) != 1]


def install_probe(browser: Browser) -> None:
    wait_for_page(browser, "!!window.player && !window.probe")
    wait_for_page(browser, PROBE_SCRIPT)


def record_beeps(browser: Browser) -> None:
    # Firefox changes the rate in other code for Web Audio than for a device, so its device is recorded.
    has_device = not isinstance(browser, Chromium)
    wait_for_page(browser,
                  "probe.sampleClock(() => Date.now() / 1000)" if has_device else "probe.recordBeeps()")


def take_recording(browser: Browser) -> Recording:
    """Returns the records since the previous call."""
    pictures, clock_samples, beep_times_s, appends = browser.evaluate_expression("probe.takeRecords()")
    if not isinstance(browser, Chromium):
        beep_times_s = browser.sound_device.take_beep_times_s()
    return Recording([Picture(*row) for row in pictures], clock_samples, beep_times_s,
                     [Append(*row) for row in appends])
