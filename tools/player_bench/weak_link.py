"""The measurements of measure_player.py on links that are slower than the best rendition."""

import argparse
import math
import time
from collections import Counter
from contextlib import closing

from browsers import wait_for_page
from figures import report_figures
from lossy_link import LossyLink
from recording import FREEZE_THRESHOLD_S, take_recording
from timed_encoder import TimedEncoder
from viewing_session import ViewingSession

FAST_KBPS = 10_000
# The best rendition of the 720p test picture that fits in 80% of each link.
EXPECTED_HEIGHTS = {FAST_KBPS: 720, 3000: 360, 1200: 360, 1000: 360, 800: 180, 400: 180}
AUDIO_ONLY_KBPS = 150
# Counts the time in which the element's position, which follows the sound, does not advance.
MEASURE_SILENCE_SCRIPT = """{
  let position = video.currentTime;
  window.silenceS = 0;
  setInterval(() => {
    silenceS += video.currentTime == position ? 0.1 : 0;
    position = video.currentTime;
  }, 100);
}"""


def measure_period(session: ViewingSession, encoder: TimedEncoder, kbps: int,
                   duration_s: float) -> dict[str, float]:
    take_recording(session.browser)
    start_s = time.time()
    time.sleep(duration_s)
    end_s = time.time()
    recording = take_recording(session.browser)
    intervals_s = recording.get_intervals_s(start_s, end_s)
    pictures = [picture for picture in recording.pictures if picture.frame_index is not None]
    heights = Counter(picture.height for picture in pictures)
    # Without a new picture, the shown one is at least as old as the period.
    delays_s = sorted(recording.get_delays_s(encoder.origin_s)) or [duration_s]
    expected_times_s = [each.display_time_s for each in pictures if each.height >= EXPECTED_HEIGHTS[kbps]]
    frozen_s = sum(interval for interval in intervals_s if interval > FREEZE_THRESHOLD_S)
    return {
        "frozen_percent": round(100 * frozen_s / duration_s, 1),
        "freeze_ms": round(1000 * max(intervals_s)),
        "delay_ms": round(1000 * delays_s[len(delays_s) // 2]),
        "max_delay_ms": round(1000 * delays_s[-1]),
        "other_rendition_percent": round(100 - 100 * len(expected_times_s) / max(len(pictures), 1)),
        "recovery_s": round(min(expected_times_s, default=math.inf) - start_s, 1),
        "older_picture_count": len(recording.find_older_pictures()),
        "withheld_count": len(recording.pictures) - len(pictures),
        **{f"frames_{height}p": count for height, count in sorted(heights.items())},
    }


def start_show(session: ViewingSession, options: argparse.Namespace) -> TimedEncoder:
    encoder = session.start_encoder()
    time.sleep(8)
    session.open_player(f"transport={options.transport}")
    return encoder


def measure_weak_links(session: ViewingSession, options: argparse.Namespace) -> None:
    """The player starts again on each link, with its files already loaded."""
    evaluate = session.browser.evaluate_expression
    with closing(LossyLink(session.list_http_ports(), options.round_trip_ms / 1000, 0)) as link:
        encoder = start_show(session, options)
        for kbps in options.kbps or (3000, 1000, 400, AUDIO_ONLY_KBPS):
            evaluate("video.pause()")
            time.sleep(1)
            link.rate_bps.value = 1000 * kbps
            take_recording(session.browser)
            start_s = time.time()
            evaluate("player.playLive()")
            first_picture_s = wait_for_page(session.browser, "probe.records.pictures[0]?.[0]") - start_s
            if kbps in EXPECTED_HEIGHTS:
                figures = measure_period(session, encoder, kbps, options.duration_s)
                targets = {"frozen_percent": 1, "max_delay_ms": 1000, "first_picture_ms": 1000.0,
                           "other_rendition_percent": 10, "older_picture_count": 0}
            else:
                time.sleep(5)
                evaluate(MEASURE_SILENCE_SCRIPT)
                time.sleep(options.duration_s / 2)
                figures = {"silent_percent": round(200 * evaluate("silenceS") / options.duration_s, 1)}
                targets = {"silent_percent": 1}
            figures["first_picture_ms"] = round(1000 * first_picture_s)
            report_figures(f"{kbps} kbit/s", figures, targets)


def measure_link_steps(session: ViewingSession, options: argparse.Namespace) -> None:
    with closing(LossyLink(session.list_http_ports(), options.round_trip_ms / 1000, 0)) as link:
        link.rate_bps.value = 1000 * FAST_KBPS
        encoder = start_show(session, options)
        time.sleep(8)
        for slow_kbps in options.kbps or (1200, 800, 400):
            for kbps in (slow_kbps, FAST_KBPS):
                link.rate_bps.value = 1000 * kbps
                figures = measure_period(session, encoder, kbps, options.duration_s / 2)
                report_figures(f"to {kbps} kbit/s", figures, {
                    "freeze_ms": 1000, "max_delay_ms": 2000, "recovery_s": 10, "older_picture_count": 0})
