#!/usr/bin/env python3
"""Print this machine's steal time and its pauses over 20 ms as JSON: machine_pauses.py DURATION_S."""

import json
import sys
import time
from pathlib import Path

PROBE_INTERVAL_S = 0.005
MIN_PAUSE_S = 0.02


def read_cpu_ticks() -> list[int]:
    """The last element is the steal time."""
    return [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]


def measure_pauses(duration_s: float) -> dict[str, float]:
    start_ticks = read_cpu_ticks()
    end_time = time.monotonic() + duration_s
    pauses_s = [0.0]
    while (probe_time := time.monotonic()) < end_time:
        time.sleep(PROBE_INTERVAL_S)
        if (lateness_s := time.monotonic() - probe_time - PROBE_INTERVAL_S) > MIN_PAUSE_S:
            pauses_s.append(lateness_s)
    ticks = [end - start for start, end in zip(start_ticks, read_cpu_ticks())]
    return {"steal_percent": round(100 * ticks[-1] / sum(ticks), 1),
            "paused_percent": round(100 * sum(pauses_s) / duration_s, 2),
            "longest_pause_ms": round(1000 * max(pauses_s))}


if __name__ == "__main__":
    print(json.dumps(measure_pauses(float(sys.argv[1]))))
