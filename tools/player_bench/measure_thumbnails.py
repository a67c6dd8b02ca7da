#!/usr/bin/env python3
"""Measures the CPU time of thumbnails, on an edge that has no viewers. It asks for each channel's every 10 s.

The cost is that of the edge and the mergers, less what they use for the same time without requests.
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

REQUEST_INTERVAL_S = 10
SETTLE_TIME_S = 5
ROLES = ("edge", "merger", "coordinator")


def read_role_cpu_s(load: MediaLoad) -> list[float]:
    return [sum(read_cpu_s(process_id) for name, process_id in load.cluster.process_ids.items()
                if name.startswith(role)) for role in ROLES]


def fetch_thumbnail(url: str) -> float | None:
    """Returns the response time in seconds, or None unless the answer is a JPEG file."""
    start_time = time.monotonic()
    status, content = send_request("GET", url)
    return time.monotonic() - start_time if status == 200 and content.startswith(b"\xff\xd8") else None


def request_thumbnails(load: MediaLoad, duration_s: int) -> list[float | None]:
    base_url = f"http://{load.cluster.get_addresses('http')['edge-0']}/live"
    step_s, start_time = REQUEST_INTERVAL_S / len(load.names), time.monotonic()
    with ThreadPoolExecutor(64) as executor:
        tasks = []
        for index in range(round(duration_s / step_s)):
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
        load.start_broadcasts({}, 2 * (SETTLE_TIME_S + options.duration_s) + REQUEST_INTERVAL_S)
        time.sleep(SETTLE_TIME_S)
        idle_start = read_role_cpu_s(load)
        time.sleep(options.duration_s)
        idle_end = read_role_cpu_s(load)
        # The first requests load the decoder and open the links.
        results = request_thumbnails(load, REQUEST_INTERVAL_S)
        busy_start = read_role_cpu_s(load)
        measured = request_thumbnails(load, options.duration_s)
        busy_end = read_role_cpu_s(load)
    costs_ms = [1000 * (busy_end[index] - busy_start[index] - idle_end[index] + idle_start[index])
                / len(measured) for index in range(len(ROLES))]
    times_s = [time_s for time_s in measured if time_s is not None] or [0]
    failure_count = (results + measured).count(None)
    print(json.dumps({"thumbnail_count": len(measured), "failure_count": failure_count,
                      "cpu_ms": {role: round(cost_ms, 1) for role, cost_ms in zip(ROLES, costs_ms)},
                      "cores_for_2000_channels": round(sum(costs_ms) * 2 / REQUEST_INTERVAL_S, 2),
                      "median_response_ms": round(1000 * statistics.median(times_s)),
                      "max_response_ms": round(1000 * max(times_s))}))
    return int(failure_count != 0)


if __name__ == "__main__":
    sys.exit(main())
