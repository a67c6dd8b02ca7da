#!/usr/bin/env python3
"""Measures the CPU time of a thumbnail, on an edge that has no viewers.

Phases with and without requests alternate, and the cost is their difference on each role.
"""

import argparse
import contextlib
import json
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from media_load import MediaLoad, add_load_arguments, read_cpu_s
from recorded_show import send_request

# For each channel. The edge has dropped the previous picture and its feed by then.
REQUEST_INTERVAL_S = 2.5
PHASE_DURATION_S = 5
# 2,000 every 10 s.
TARGET_RATE_PER_S = 200
ROLES = ("edge", "merger", "coordinator")


def read_role_cpu_s(load: MediaLoad) -> list[float]:
    return [sum(read_cpu_s(process_id) for name, process_id in load.cluster.process_ids.items()
                if name.startswith(role)) for role in ROLES]


def fetch_thumbnail(url: str) -> float | None:
    """Returns the response time in seconds, or None unless the answer is a JPEG file."""
    start_time = time.monotonic()
    status, content = send_request("GET", url)
    return time.monotonic() - start_time if status == 200 and content.startswith(b"\xff\xd8") else None


def request_thumbnails(load: MediaLoad) -> list[float | None]:
    base_url = f"http://{load.cluster.get_addresses('http')['edge-0']}/live"
    step_s, start_time = REQUEST_INTERVAL_S / len(load.names), time.monotonic()
    with ThreadPoolExecutor(64) as executor:
        tasks = []
        for index in range(round(PHASE_DURATION_S / step_s)):
            name = load.names[index % len(load.names)]
            tasks.append(executor.submit(fetch_thumbnail, f"{base_url}/{name}/thumbnail.jpg"))
            time.sleep(max(start_time + (index + 1) * step_s - time.monotonic(), 0))
        return [task.result() for task in tasks]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser, "1280x720")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        load = MediaLoad(options, Path(directory), stack)
        load.start_broadcasts({}, options.duration_s + 4 * PHASE_DURATION_S)
        time.sleep(PHASE_DURATION_S)
        # The first requests load the decoder and open the links.
        results = request_thumbnails(load)
        measured: list[float | None] = []
        costs_s = [0.0] * len(ROLES)
        for _ in range(options.duration_s // (2 * PHASE_DURATION_S)):
            start = read_role_cpu_s(load)
            time.sleep(PHASE_DURATION_S)
            middle = read_role_cpu_s(load)
            measured += request_thumbnails(load)
            for index, end in enumerate(read_role_cpu_s(load)):
                costs_s[index] += (end - middle[index]) - (middle[index] - start[index])
    costs_ms = [1000 * cost_s / len(measured) for cost_s in costs_s]
    times_s = [time_s for time_s in measured if time_s is not None] or [0]
    failure_count = (results + measured).count(None)
    print(json.dumps({"thumbnail_count": len(measured), "failure_count": failure_count,
                      "cpu_ms": {role: round(cost_ms, 1) for role, cost_ms in zip(ROLES, costs_ms)},
                      "cores_for_2000_channels": round(sum(costs_ms) / 1000 * TARGET_RATE_PER_S, 2),
                      "median_response_ms": round(1000 * statistics.median(times_s)),
                      "max_response_ms": round(1000 * max(times_s))}))
    return int(failure_count != 0)


if __name__ == "__main__":
    sys.exit(main())
