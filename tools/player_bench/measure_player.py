#!/usr/bin/env python3
"""Measures the player in a real browser: delay from the encoder's input to the picture, and freezes.

It exits with status 1 if a figure misses its target. Those that shape the link need root.
"""

import argparse
import math
import signal
import statistics
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from itertools import pairwise

from browsers import BROWSER_NAMES
from figures import missed_steps, report_figures
from local_cluster import wait_until
from lossy_link import LossyLink, enter_network_namespace
from recording import FREEZE_THRESHOLD_S, take_recording
from timed_encoder import FRAME_RATE, TimedEncoder
from viewing_session import DUPLICATE_CONFIG, ROLES, ViewingSession
from weak_link import measure_link_steps, measure_weak_links

DEFAULT_TARGETS = {"delay_ms": 500, "freeze_ms": 1000 * FREEZE_THRESHOLD_S}
WARMUP_S = 6
FAULT_DURATION_S = 3
COUNT_HEDGES_SCRIPT = """{
  const sockets = [];
  WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      ++window[sockets.some(({ readyState }) => readyState < this.CLOSING) ? 'hedgeCount' : 'reconnectCount'];
      sockets.push(this);
    }
  };
}"""


def compute_median_ms(durations_s: list[float]) -> float:
    return round(1000 * statistics.median(durations_s)) if durations_s else float("nan")


def measure_step(session: ViewingSession, encoder: TimedEncoder, step: str, duration_s: float,
                 targets: dict[str, float], run_action: Callable[[], object] = lambda: None) -> None:
    take_recording(session.browser)
    start_s = time.time()
    run_action()
    time.sleep(duration_s)
    end_s = time.time()
    recording = take_recording(session.browser)
    intervals_s = recording.get_intervals_s(start_s, end_s)
    frozen_s = sum(interval for interval in intervals_s if interval > FREEZE_THRESHOLD_S)
    figures = {"delay_ms": compute_median_ms(recording.get_delays_s(encoder.origin_s)),
               "in_browser_ms": compute_median_ms(recording.get_buffer_times_s()),
               "freeze_ms": round(1000 * max(intervals_s))}
    if "frozen_percent" in targets:
        figures["frozen_percent"] = round(100 * frozen_s / (end_s - start_s), 1)
        figures["freeze_count"] = sum(interval > FREEZE_THRESHOLD_S for interval in intervals_s)
        figures["freeze_start_s"] = round(sum(intervals_s[:intervals_s.index(max(intervals_s))]))
    report_figures(step, figures, targets)


def measure_steady(session: ViewingSession, _: argparse.Namespace) -> None:
    encoder = session.start_encoder()
    evaluate = session.browser.evaluate_expression
    time.sleep(WARMUP_S)
    first_picture_times_ms = []
    for index in range(7):
        # The time since the last keyframe varies between the attempts.
        time.sleep((encoder.origin_s + index * 2 / 7 - time.time()) % 2)
        session.open_player(f"attempt={index}")
        first_picture_times_ms.append(
            round(evaluate("1000 * probe.records.pictures[0][0] - performance.timeOrigin")))
    report_figures("first picture", {"median_ms": statistics.median(first_picture_times_ms),
                                     "max_ms": max(first_picture_times_ms)}, {"max_ms": 500})
    time.sleep(2)
    measure_step(session, encoder, "default", 10, DEFAULT_TARGETS)
    for language in ("es", "original"):
        measure_step(session, encoder, f"to {language}", 3, {"freeze_ms": DEFAULT_TARGETS["freeze_ms"]},
                     partial(evaluate, f"player.language = '{language}'"))
    session.open_player("delay=lowest")
    time.sleep(WARMUP_S)
    measure_step(session, encoder, "lowest", 20, {**DEFAULT_TARGETS, "delay_ms": 300})


def measure_faults(session: ViewingSession, options: argparse.Namespace) -> None:
    if not options.kbps:
        return measure_each_fault(session, DEFAULT_TARGETS)
    with closing(LossyLink(session.list_http_ports(), options.round_trip_ms / 1000, 0)) as link:
        link.rate_bps.value = 1000 * options.kbps[0]
        measure_each_fault(session, {**DEFAULT_TARGETS, "delay_ms": 1000})


def measure_each_fault(session: ViewingSession, targets: dict[str, float]) -> None:
    encoder = session.start_encoder()
    time.sleep(WARMUP_S)

    def pause_node(name: str) -> None:
        session.cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(FAULT_DURATION_S)
        session.cluster.signal_node(name, signal.SIGCONT)

    def kill_node(name: str) -> None:
        session.cluster.signal_node(name, signal.SIGKILL)

    for action, inject_fault in (("pause", pause_node), ("kill", kill_node)):
        for role in ROLES:
            # A page that has seen earlier faults would have a larger buffer.
            session.open_player(f"attempt={action}-{role}")
            time.sleep(3)
            measure_step(session, encoder, f"{action} {role}", FAULT_DURATION_S, targets,
                         partial(inject_fault, session.find_node(role)))


def measure_reconnect(session: ViewingSession, options: argparse.Namespace) -> None:
    """The encoder starts again at the next ingest as soon as it has noticed the loss."""
    encoder = session.start_encoder(protocol=options.protocol)
    time.sleep(WARMUP_S)
    for index, fault in enumerate((signal.SIGTERM, signal.SIGKILL)):
        session.open_player(f"attempt={index}")
        time.sleep(WARMUP_S)
        take_recording(session.browser)
        start_s = time.time()
        session.cluster.signal_node(f"ingest-{index}", fault)
        encoder.wait_for_exit()
        encoder = session.start_encoder(f"ingest-{index + 1}", protocol=options.protocol)
        time.sleep(WARMUP_S)
        freeze_s = max(take_recording(session.browser).get_intervals_s(start_s, time.time()))
        report_figures(f"{options.protocol} {fault.name}",
                       {"detection_ms": round(1000 * (encoder.origin_s - start_s)),
                        "freeze_ms": round(1000 * freeze_s)}, {})


def measure_backup(session: ViewingSession, options: argparse.Namespace) -> None:
    """A second encoder is already waiting at the next ingest."""
    session.start_encoder(protocol=options.protocol)
    for index, fault in enumerate((signal.SIGSTOP, signal.SIGKILL)):
        session.open_player(f"attempt={index}")
        session.start_encoder(f"ingest-{index + 1}", protocol=options.protocol)
        time.sleep(WARMUP_S)
        take_recording(session.browser)
        start_s = time.time()
        session.cluster.signal_node(f"ingest-{index}", fault)
        time.sleep(WARMUP_S)
        # The two encoders' frame indexes overlap, so every picture that is not withheld counts as new.
        times_s = [picture.display_time_s for picture in take_recording(session.browser).pictures
                   if picture.frame_index is not None]
        freeze_s = max(later - earlier for earlier, later in pairwise([start_s, *times_s, time.time()]))
        report_figures(f"{options.protocol} backup {fault.name}", {"freeze_ms": round(1000 * freeze_s)}, {})


def measure_link(session: ViewingSession, options: argparse.Namespace) -> None:
    """An outage, and then for a player that keeps the best rendition, links that are slower than that."""
    evaluate = session.browser.evaluate_expression
    with closing(LossyLink(session.list_http_ports(), 0.02, 0)) as link:
        encoder = session.start_encoder()

        def find_live_time_s() -> float | None:
            return next((time_s for time_s, _, index, _ in take_recording(session.browser).pictures
                         if index and time_s - encoder.origin_s - index / FRAME_RATE < 1), None)

        def measure_recovery(step: str, targets: dict[str, float]) -> None:
            take_recording(session.browser)
            link.rate_bps.value, start_s = math.inf, time.time()
            recovery_s = wait_until(find_live_time_s, "a picture under 1 s old") - start_s
            report_figures(f"after {step}", {"recovery_ms": round(1000 * recovery_s)}, targets)

        time.sleep(3)
        session.open_player()
        time.sleep(3)
        link.rate_bps.value = 0
        time.sleep(options.outage_s)
        measure_recovery("an outage", {"recovery_ms": 2000})
        session.open_player("rendition=best")
        evaluate(COUNT_HEDGES_SCRIPT)
        for kbps in (4000, 1000):
            link.rate_bps.value = 1000 * kbps
            time.sleep(5)
            evaluate("hedgeCount = reconnectCount = 0")
            time.sleep(15)
            delay_s = take_recording(session.browser).get_delays_s(encoder.origin_s)[-1]
            figures = {"hedge_count": evaluate("hedgeCount"), "reconnect_count": evaluate("reconnectCount"),
                       "delay_ms": round(1000 * delay_s),
                       "is_falsely_live": evaluate("player.state == 'live'") and delay_s > 5}
            report_figures(f"{kbps} kbit/s, state={evaluate('player.state')}", figures,
                           {"hedge_count": 0, "is_falsely_live": False})
        measure_recovery("a full link", {})


def measure_network(session: ViewingSession, options: argparse.Namespace) -> None:
    ports = session.list_http_ports()
    with closing(LossyLink(ports, options.round_trip_ms / 1000, options.loss_percent / 100)):
        encoder = session.start_encoder()
        # HLS starts up to 11 s behind the live edge.
        time.sleep(3 * WARMUP_S if options.transport == "hls" else WARMUP_S)
        session.open_player(f"transport={options.transport}")
        time.sleep(WARMUP_S)
        measure_step(session, encoder, f"{options.transport} at {options.round_trip_ms} ms",
                     options.duration_s, {"frozen_percent": 1})


def main() -> None:
    measurements = {"steady": measure_steady, "faults": measure_faults, "network": measure_network,
                    "reconnect": measure_reconnect, "backup": measure_backup, "link": measure_link,
                    "weak": measure_weak_links, "steps": measure_link_steps}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--program", default="build/release/tracksplit")
    parser.add_argument("--browser", choices=BROWSER_NAMES, default="chromium")
    parser.add_argument("--protocol", choices=("rtmp", "srt"), default="rtmp", help="of the encoder")
    parser.add_argument("--duplicate", action="store_true", help="of the video, as for a large audience")
    parser.add_argument("--outage-s", type=float, default=10, help="of `link`")
    network = parser.add_argument_group("network")
    network.add_argument("--transport", choices=("frames", "hls"), default="frames")
    network.add_argument("--round-trip-ms", type=int, default=40)
    network.add_argument("--kbps", type=int, nargs="+", help="the slow links of `weak`, `steps` and `faults`")
    network.add_argument("--loss-percent", type=float, default=1, help="in each direction")
    network.add_argument("--duration-s", type=float, default=60)
    options = parser.parse_args()
    if options.kbps or options.measurement in ("network", "link", "weak", "steps"):
        enter_network_namespace()
    with ExitStack() as stack:
        session = ViewingSession(stack, options.program, options.browser,
                                 DUPLICATE_CONFIG if options.duplicate else "")
        measurements[options.measurement](session, options)
    sys.exit(1 if missed_steps else 0)


if __name__ == "__main__":
    main()
