#!/usr/bin/env python3
"""Merge the output directories of run_machine.py, and print as Markdown where the run's time went."""

import argparse
import gzip
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from datetime import UTC, datetime
from operator import itemgetter
from pathlib import Path
from statistics import mean, median
from typing import Any

from fleet_plan import NODE_START_S, read_compressed
from frame_paths import HOP_NAMES, FramePath, join_frame_paths
from report_tables import format_quantiles, print_table
from report_timeline import print_recovery, print_timeline, print_traffic
from shared_clock import convert_time

Record = dict[str, Any]
COUNTER_NAMES = (
    "violation_count",
    "acked_unit_count",
    "admitted_channel_count",
    "refused_channel_count",
    "suspended_channel_count",
    "ended_channel_count",
    "peak_viewer_count",
    "viewer_refusal_count",
    "viewer_disconnect_count",
    "fallback_ratio",
    "worst_channel_added_delay_p99_ms",
    "admission_max_ms",
    "join_p95_ms",
    "join_p99_ms",
    "channels_per_core",
    "peer_mbit_s",
    "cross_zone_mbit_s",
    "false_alarm_count",
    "hedge_count",
    "cancelled_hedge_count",
    "leadership_count",
    "planned_move_count",
)


def read_machine(directory: Path) -> Record:
    machine: Record = read_compressed(directory / "machine.json.gz")
    for kind in ("frames", "timeline", "chain"):
        machine[kind] = [read_compressed(path) for path in directory.glob(f"{kind}*.json.gz")]
    machine["directory"] = directory
    machine["coordinator_log"] = "".join(
        gzip.decompress(path.read_bytes()).decode(errors="replace")
        for path in directory.glob("coordinator-*.log.gz")
    )
    return machine


def merge_records(program: str, scenario_text: str, directories: list[Path], report_path: Path) -> Record:
    """Returns the benchmark's report, with its printed form as "summary"."""
    with tempfile.TemporaryDirectory() as scratch_directory:
        scenario_path = Path(scratch_directory, "scenario.toml")
        scenario_path.write_text(scenario_text)
        for path in (path for directory in directories for path in directory.glob("record-*.json.gz")):
            Path(scratch_directory, path.stem).write_bytes(gzip.decompress(path.read_bytes()))
        report_path.unlink(missing_ok=True)
        summary = subprocess.run(
            [
                program,
                "bench-merge",
                scenario_path,
                *Path(scratch_directory).glob("*.json"),
                "--report",
                report_path,
            ],
            stdout=subprocess.PIPE,
            text=True,
        ).stdout
    return {**json.loads(report_path.read_text()), "summary": summary}


def print_delays(report: Record, machines: list[Record], scenario: Record) -> None:
    delays = " / ".join(f"{report[f'added_delay_{name}_ms'] or 0:,.0f}" for name in ("p50", "p99", "p999"))
    rows = [("Tracksplit, beyond the stages' work", delays, f"Gap {report['output_gap_ms'] or 0:,.0f}")]
    chain_delays: dict[str, list[float]] = defaultdict(list)
    for chain in (chain for machine in machines for chain in machine["chain"]):
        for hop_count, samples in chain.items():
            chain_delays[hop_count] += [
                delay_ms for time_s, delay_ms in samples if time_s >= scenario["warmup_s"]
            ]
    rows += [
        (
            f"The limit: {hop_count} bare hops",
            format_quantiles(values, (0.5, 0.99, 0.999)),
            format_quantiles(values, [1]),
        )
        for hop_count, values in chain_delays.items()
    ]
    print_table(("Delay, ms", "p50 / p99 / p99.9", "Longest"), rows)
    print_table(
        ("Figure", "Value"),
        [(f"`{name}`", f"{report[name]:,.9g}") for name in COUNTER_NAMES if report.get(name) is not None],
    )


def print_load_groups(program: str, scenario_text: str, machines: list[Record]) -> None:
    """Reports the machines of the audience apart from those of the publishers and verifying viewers."""
    for title, is_audience_only in (("The audience", True), ("Publishers and verifying viewers", False)):
        group = [
            machine
            for machine in machines
            if not machine["nodes"] and machine["is_audience_only"] == is_audience_only
        ]
        with tempfile.TemporaryDirectory() as directory:
            report = merge_records(
                program, scenario_text, [machine["directory"] for machine in group], Path(directory, "report")
            )
        print(f"**{title}, on {len(group)} machines.**\n")
        print_delays(report, group, tomllib.loads(scenario_text))
        print_gaps(report)
        print_timeline(group)


def print_gaps(report: Record) -> None:
    fields = ("gap_ms", "time_s", "channel", "shard", "previous_edge", "events")
    for title, key in (("Longest gaps", "longest_gaps"), ("Slowest joins", "slowest_joins")):
        print_table(
            (f"{title}, ms", "From, s", "Channel", "Load generator", "Edge before", "Events, ms"),
            [[gap[field] for field in fields] for gap in report[key]],
        )


def print_phases(report: Record, machines: list[Record]) -> None:
    log_text = "".join(machine["coordinator_log"] for machine in machines)
    node_start_time = machines[0]["start_time"] + NODE_START_S
    join_times_s = {
        name: datetime.fromisoformat(time_text).replace(tzinfo=UTC).timestamp() - node_start_time
        for time_text, name in re.findall(
            r'(?m)^\[?(\d{4}-[\d-]+.[\d:.]+).*node "([a-z]+-\d+-0)" joined', log_text
        )
    }
    shards = [shard for shard in report["shards"] if shard["output_gap_ms"] is not None]
    print_table(
        ("Phase", "Half / 90% / last"),
        [
            (
                f"Registration of {len(join_times_s)} nodes after their start, s",
                format_quantiles(join_times_s.values(), precision=1),
            ),
            (
                "Each load generator's p99.9, ms",
                format_quantiles(shard["added_delay_p999_ms"] or 0 for shard in shards),
            ),
            (
                "Each load generator's longest gap, ms",
                format_quantiles(shard["output_gap_ms"] for shard in shards),
            ),
        ],
    )
    down_names = set(re.findall(r'node "([^"]+)" is down', log_text))
    avoided_roles = Counter(re.findall(r'node "([a-z]+)-[^"]+" is avoided', log_text))
    avoided_text = ", ".join(f"{role}={count}" for role, count in avoided_roles.items())
    print(f"Nodes that became avoided: {avoided_text or 'none'}.", end=" ")
    faults = sorted((fault for machine in machines for fault in machine["faults"]), key=itemgetter("time_s"))
    print(
        f"{len(down_names)} nodes were declared down. Faults:",
        ", ".join(f"{fault['node']} {fault['action']} at {fault['time_s']:.0f} s" for fault in faults)
        or "none",
        end=".\n\n",
    )


def explain_hop(path: FramePath, point: str, excess_ms: float, machines: dict[int, Record]) -> str:
    start, end = path.list_hops()[point]
    paused_ms = 0.0
    for machine in (machines[index] for index in {start.machine_index, end.machine_index}):
        for time_us, duration_us in machine["pauses"]:
            pause_ms = convert_time(machine["clock"], time_us)
            paused_ms += max(
                0.0, min(end.time_ms, pause_ms + duration_us / 1000) - max(start.time_ms, pause_ms)
            )
    return "paused" if paused_ms >= excess_ms / 2 else "other"


def print_hops(machines: list[Record]) -> None:
    sampled_paths = sorted(join_frame_paths(machines), key=lambda path: path.added_delay_ms)
    paths = [path for path in sampled_paths if path.is_complete()]
    slowest_paths = sampled_paths[len(sampled_paths) * 99 // 100:]
    traced_paths = [path for path in slowest_paths if path.is_complete()]
    if not traced_paths:
        print(f"None of the slowest of {len(sampled_paths)} sampled frames has a complete path.\n")
        return
    durations = {point: [path.compute_duration(point) for path in paths] for point in HOP_NAMES}
    medians = {point: median(values) for point, values in durations.items()}
    machines_by_index = {machine["index"]: machine for machine in machines}
    causes: Counter[tuple[str, str]] = Counter()
    machine_counts: Counter[int] = Counter()
    for path in traced_paths:
        excess_ms, point = max((path.compute_duration(point) - medians[point], point) for point in HOP_NAMES)
        causes[point, explain_hop(path, point, excess_ms, machines_by_index)] += 1
        machine_counts.update({passage.machine_index for passage in path.list_hops()[point]})
    print_table(
        (
            "Hop of a frame, ms",
            "p50 / p90 / p99",
            "Mean in the slowest 1%",
            "Their worst hop: with a paused machine; otherwise",
        ),
        [
            (
                name,
                format_quantiles(durations[point], (0.5, 0.9, 0.99), 1),
                f"{mean(path.compute_duration(point) for path in traced_paths):.1f}",
                f"{causes[point, 'paused']}; {causes[point, 'other']}",
            )
            for point, name in HOP_NAMES.items()
        ],
    )
    print(
        f"{len(paths):,} of {len(sampled_paths):,} sampled frames have a complete path, and so do",
        f"{len(traced_paths)} of the slowest {len(slowest_paths)}; a failed node loses its samples.",
        "The machines in most of those worst hops:",
    )
    for index, count in machine_counts.most_common(5):
        rates = machines_by_index[index]["rates"]["machine"]
        print(
            f"- machine {index}: {count} frames; {rates['steal_s']:.2f} cores stolen,",
            f"{rates['segment_count']:,.0f} TCP segments sent a second",
        )
    errors_ms = (point[2] / 1000 for machine in machines for point in machine["clock"])
    print(f"\nBounds on the clocks' error, half / 90% / all: {format_quantiles(errors_ms, precision=1)} ms\n")


def print_usage(machines: list[Record]) -> None:
    processes = defaultdict(list)
    machines_by_kind = defaultdict(list)
    for machine in machines:
        machines_by_kind["With nodes" if machine["nodes"] else "Load"].append(machine)
        for name, rates in machine["rates"].items():
            if name != "machine":
                processes[name.split("-")[0]].append(rates)
    rows = []
    for role, values in sorted(processes.items()):
        shares = [
            [100 * rates[key] for rates in values]
            for key in ("loop_user_s", "loop_system_s", "loop_runqueue_s")
        ]
        rows.append(
            (
                role,
                len(values),
                f"{sum(rates['user_s'] + rates['system_s'] for rates in values):.1f}",
                *map(format_quantiles, shares),
                format_quantiles(100 - sum(parts) for parts in zip(*shares)),
                f"{sum(rates['disk_bytes'] for rates in values) * 8e-9:.1f}",
            )
        )
    print_table(
        (
            "Role",
            "Processes",
            "Cores",
            "Main thread, % (half / 90% / largest): computing",
            "In the kernel, mostly sending",
            "Waiting for a core",
            "Waiting for input",
            "Disk writes, Gbit/s",
        ),
        rows,
    )
    print_table(
        (
            "Machines (half / 90% / largest)",
            "Busy cores",
            "Of those, in none of these processes",
            "Waiting for the disk",
            "Stolen cores",
            "Longest pause, ms",
            "TCP segments sent a second",
            "Connections opened a second",
        ),
        [
            (
                f"{kind}: {len(group)}",
                format_quantiles((machine["rates"]["machine"]["busy_s"] for machine in group), precision=2),
                format_quantiles(
                    (
                        machine["rates"]["machine"]["busy_s"]
                        - sum(
                            rates.get("user_s", 0) + rates.get("system_s", 0)
                            for rates in machine["rates"].values()
                        )
                        for machine in group
                    ),
                    precision=2,
                ),
                *(
                    format_quantiles((machine["rates"]["machine"][key] for machine in group), precision=2)
                    for key in ("iowait_s", "steal_s")
                ),
                format_quantiles(
                    max((pause[1] / 1000 for pause in machine["pauses"]), default=0) for machine in group
                ),
                *(
                    format_quantiles(machine["rates"]["machine"][key] for machine in group)
                    for key in ("segment_count", "connect_count")
                ),
            )
            for kind, group in machines_by_kind.items()
        ],
    )


def print_audit(report: Record, machines: list[Record]) -> bool:
    results = [result for machine in machines for result in machine["audit_results"]]
    if not results:
        print("The logs were not audited.\n")
        return True
    totals = {key: sum(result[key] for result in results) for key in results[0] if key.endswith("_count")}
    print("Log audit:", ", ".join(f"{key}={total:,}" for key, total in totals.items()), end=".\n\n")
    for example in [example for result in results for example in result["examples"]][:5]:
        print("-", example)
    return bool(
        totals["violation_count"] == totals["unverified_unit_count"] == 0
        and totals["checked_unit_count"] == report["acked_unit_count"]
    )


def print_report(
    program: str, directories: list[Path], report_path: Path, zone_cut_s: list[float] | None = None
) -> bool:
    """Returns whether the run has passed."""
    machines = [read_machine(directory) for directory in directories]
    errors = [f"machine {machine['index']}: {error}" for machine in machines for error in machine["errors"]]
    scenario_text = gzip.decompress((directories[0] / "scenario.toml.gz").read_bytes()).decode()
    print(
        f"{len(machines)} machines, {'with' if machines[0]['has_tls'] else 'without'} TLS.",
        *errors[:10],
        sep="\n- ",
        end="\n\n",
    )
    report = merge_records(program, scenario_text, directories, report_path)
    print(f"```\n{report['summary']}```\n")
    is_durable = print_audit(report, machines)
    scenario = tomllib.loads(scenario_text)
    print_delays(report, machines, scenario)
    print_gaps(report)
    print_phases(report, machines)
    print_hops(machines)
    print_usage(machines)
    print_timeline(machines)
    print_traffic(machines)
    has_recovered = zone_cut_s is None or print_recovery(machines, scenario["warmup_s"], *zone_cut_s)
    if any(machine["is_audience_only"] for machine in machines):
        print_load_groups(program, scenario_text, machines)
    return bool(report["passed"]) and is_durable and has_recovered and not errors


def add_zone_cut_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--zone-cut",
        type=float,
        nargs=2,
        metavar=("FROM_S", "TO_S"),
        help="when you have cut off a zone; the p99 must recover within 5 s of its return",
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", required=True)
    parser.add_argument(
        "--report", type=Path, required=True, help="writes the benchmark's report to this JSON file"
    )
    add_zone_cut_option(parser)
    parser.add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    has_passed = print_report(arguments.program, arguments.directories, arguments.report, arguments.zone_cut)
    sys.exit(0 if has_passed else 1)
