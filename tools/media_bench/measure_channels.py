#!/usr/bin/env python3
"""Measures real channels per core: ffmpeg publishes a clip to `tracksplit local`, and viewers watch it.

Prints one JSON object. Exits with status 1 if a unit fell back or an output did not keep up.
"""
import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterator

LANGUAGE_COUNT = 4
WARM_UP_S = 6


@contextlib.contextmanager
def start_process(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_startup_text(cluster: "subprocess.Popen[str]") -> str:
    text = ""
    for line in cluster.stdout or []:
        text += line
        if "is ready" in line:
            return text
    sys.exit("the cluster did not start")


def add_cpu_seconds(process_id: int, group: str, totals: dict[str, float]) -> None:
    """Adds a process tree to `totals[group]`, except that each role and stage kind is a group of its own."""
    directory = Path("/proc", str(process_id))
    # A process that has exited is included in the times of its parent.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        command = (directory / "cmdline").read_text()
        if match := re.match(r"[^\0]*tracksplit(?:-stage-|\0)(\w+)", command):
            group = match[1]
        own_and_child_ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:15]
        totals[group] += sum(map(int, own_and_child_ticks)) / os.sysconf("SC_CLK_TCK")
        for path in directory.glob("task/*/children"):
            for child_id in path.read_text().split():
                add_cpu_seconds(int(child_id), group, totals)


def measure_cores(cluster_id: int, duration_s: float) -> dict[str, float]:
    before: dict[str, float] = defaultdict(float)
    after: dict[str, float] = defaultdict(float)
    add_cpu_seconds(cluster_id, "local", before)
    time.sleep(duration_s)
    add_cpu_seconds(cluster_id, "local", after)
    return {group: (seconds - before[group]) / duration_s for group, seconds in sorted(after.items())}


def summarize_outputs(reports: list[dict[str, Any]]) -> dict[str, Any]:
    """`reports` are the lines of `tracksplit watch --json`: one per output and second."""
    end_times = {(report["channel"], report["language"]): report["timestamp_us"] for report in reports}
    return {"output_count": len(end_times),
            "min_output_s": round(min(end_times.values(), default=0) / 1e6, 1),
            "fallback_count": sum(report["fallback_count"] for report in reports),
            "max_gap_ms": round(max((report["gap_ms"] for report in reports), default=0))}


def run_benchmark(options: argparse.Namespace) -> dict[str, Any]:
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            start_process(options.tracksplit, "local", "--free-ports", "--processor-cores", 64))
        startup_text = read_startup_text(cluster)
        [rtmp_address] = re.findall(r"rtmp=(\S+)", startup_text)
        [edge_address] = re.findall(r"(\S+) http=", startup_text)
        viewers = []
        for index in range(options.channel_count):
            viewers.append(stack.enter_context(start_process(
                options.tracksplit, "watch", f"channel-{index}", "--wait", "--json",
                "--edges", edge_address)))
            stack.enter_context(start_process(
                "ffmpeg", "-v", "fatal", "-re", "-stream_loop", -1, "-i", options.clip, "-c", "copy",
                "-f", "flv", f"rtmp://{rtmp_address}/live/channel-{index}"))
            # Keeps the channels' keyframes and utterances from coinciding.
            time.sleep(2 / options.channel_count)
        time.sleep(WARM_UP_S)
        cores = measure_cores(cluster.pid, options.duration_s)
        for viewer in viewers:
            viewer.terminate()
        reports = [json.loads(line) for viewer in viewers for line in viewer.stdout or []]
    return {"clip": options.clip.name,
            "channels_per_core": round(options.channel_count / sum(cores.values()), 2),
            "cores_per_channel": {group: round(value / options.channel_count, 3)
                                  for group, value in cores.items()},
            **summarize_outputs(reports),
            "load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help="H.264 and AAC, such as a clip of make_clips.sh")
    parser.add_argument("--tracksplit", default="build/release/tracksplit")
    parser.add_argument("--channel-count", type=int, choices=range(1, 65), metavar="1..64", default=4)
    parser.add_argument("--duration-s", type=int, choices=range(1, 61), metavar="1..60", default=26,
                        help="the default is one loop of a clip of make_clips.sh")
    options = parser.parse_args()
    result = run_benchmark(options)
    print(json.dumps(result))
    # The allowance covers the publisher's start and the interval between reports.
    has_kept_up = result["min_output_s"] >= WARM_UP_S + options.duration_s - 2
    has_all_outputs = result["output_count"] == LANGUAGE_COUNT * options.channel_count
    if result["fallback_count"] or not has_all_outputs or not has_kept_up:
        sys.exit("the outputs are incomplete, late or unprocessed, so the figure is invalid")


if __name__ == "__main__":
    main()
