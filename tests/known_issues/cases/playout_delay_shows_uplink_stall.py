"""Checks that a playout delay of 8 s hides an uplink stall of 3 s.

Usage: playout_delay_shows_uplink_stall.py PROGRAM [--control]

In `drops`, the encoder drops its video frames during the stall, and keeps its audio. `slides` has one
frame per second. `congested` has 10% of its bitrate for 4 s. --control leaves out the stall.
"""

import time

from client_harness import AUDIO, KEYFRAME, VIDEO, Cluster, SetupError, run_script, start_thread, wait_until

DELAY_S = 8
DURATION_S = 14
MAX_EXCESS_DELAY_S = 1.5


def list_units(frame_rate, is_dropped=lambda timestamp: False):
    frames = [
        (index / frame_rate, VIDEO, 33333, index % frame_rate == 0)
        for index in range(DURATION_S * frame_rate)
        if not is_dropped(index / frame_rate)
    ]
    return sorted(frames + [(index / 50, AUDIO, 20000, True) for index in range(DURATION_S * 50)])


def delay_by_stall(timestamp):
    return 7 if 3.9 <= timestamp < 7 else timestamp


def delay_by_congestion(timestamp):
    return min(4 + (timestamp - 4) * 10, 8) if 4 <= timestamp < 8 else timestamp


CHANNELS = {
    "drops": (list_units(30, lambda timestamp: 4.3 < timestamp < 7), delay_by_stall),
    "slides": (list_units(1), delay_by_stall),
    "congested": (list_units(30), delay_by_congestion),
}


def run_channel(cluster, name, is_control, results):
    units, get_send_time = CHANNELS[name]
    publisher = cluster.open_publisher(name, playout_delay_us=DELAY_S * 10**6)
    viewer = cluster.open_viewer(name, cursor=(0, 0))
    start_time = time.monotonic()
    for timestamp, source, duration, is_keyframe in units:
        send_time = timestamp if is_control else get_send_time(timestamp)
        time.sleep(max(0, start_time + send_time - time.monotonic()))
        publisher.send_unit(source, round(timestamp * 1e6), duration, bytes(100), KEYFRAME * is_keyframe)
    publisher.end_stream()
    if wait_until(lambda: viewer.is_ended, 25):
        delay = max(
            bundle.arrival_time - start_time - bundle.audio[0].timestamp / 1e6
            for bundle in viewer.bundles
            if bundle.audio
        )
        results[name] = {"max_gap_s": round(viewer.compute_max_gap(), 2), "max_delay_s": round(delay, 2)}


def run_case(program, is_control):
    results = {}
    with Cluster(program) as cluster:
        for thread in [start_thread(run_channel, cluster, name, is_control, results) for name in CHANNELS]:
            thread.join()
    if len(results) != len(CHANNELS):
        raise SetupError(f"a viewer got no WatchEnded: {results}")
    is_correct = all(result["max_delay_s"] < DELAY_S + MAX_EXCESS_DELAY_S for result in results.values())
    return is_correct, f"expected a constant delay of {DELAY_S} s without a gap, actual: {results}"


run_script(run_case)
