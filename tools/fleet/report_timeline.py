"""Prints how the delay, the traffic and the recovery work of a fleet run change over time."""

from collections import Counter, defaultdict
from statistics import median
from typing import Any

from fleet_plan import TIMELINE_STEP_S
from report_tables import format_quantiles, print_table

Record = dict[str, Any]
# The message types of src/protocol/peer that carry payloads.
TRAFFIC_TYPES = {
    "Input": (311, 382, 388),
    "To processors": (404, 413),
    "Results": (405,),
    "Appends": (500, 508),
    "History": (510,),
    "To edges": (322, 323, 386),
}
EVENT_COUNTERS = {
    "Elections": "leadership_count",
    "Substitutions": "substitution_count",
    "Hedges": "hedge_count",
    "Moved tracks": "planned_move_count",
    "Off avoided nodes": "avoidance_move_count",
    "For locality": "locality_move_count",
    "For balance": "balance_move_count",
    "Admitted viewers": "admitted_viewer_count",
    "Subscriptions": "subscription_count",
}
# After a zone's return, the p99 may exceed its former value by this factor once this time has passed.
MAX_RECOVERY_RATIO = 1.5
RECOVERY_TIME_S = 5


def list_points(machines: list[Record]) -> list[Record]:
    return [point for machine in machines for timeline in machine["timeline"] for point in timeline["points"]]


def compute_step_rates(machines: list[Record], step: int, key: str) -> list[float]:
    """Returns the increase of a counter per second, on each machine with nodes during `step`."""
    first, last = (str(index * TIMELINE_STEP_S) for index in (step, step + 1))
    return [
        (counters[last][key] - counters[first][key]) / TIMELINE_STEP_S
        for machine in machines
        if machine["nodes"] and {first, last} <= (counters := machine["counters_by_second"]).keys()
    ]


def print_timeline(machines: list[Record]) -> None:
    points, chain_delays = defaultdict(list), defaultdict(list)
    for point in list_points(machines):
        points[int(point["time_s"] / TIMELINE_STEP_S)].append(point)
    for machine in machines:
        for time_s, delay_ms in (sample for chain in machine["chain"] for sample in chain["5"]):
            chain_delays[int(time_s / TIMELINE_STEP_S)].append(delay_ms)
    print_table(
        (
            "From, s",
            "Frames a second",
            "Median over generators and 100 ms: p50",
            "p99",
            "Longest, ms",
            "5 bare hops: p50 / p99 / longest",
            "Machines (half / 90% / largest): Mbit/s",
            "TCP segments a second",
        ),
        [
            (
                step * TIMELINE_STEP_S,
                f"{sum(point['frame_count'] for point in group) / TIMELINE_STEP_S:,.0f}",
                *(
                    format_quantiles((point[f"added_delay_{name}_ms"] for point in group), [share])
                    for name, share in (("p50", 0.5), ("p99", 0.5), ("max", 1))
                ),
                format_quantiles(chain_delays[step], (0.5, 0.99, 1)),
                format_quantiles(rate * 8e-6 for rate in compute_step_rates(machines, step, "sent_bytes")),
                format_quantiles(compute_step_rates(machines, step, "segment_count")),
            )
            for step, group in sorted(points.items())
        ],
    )


def describe_step(statuses: dict[str, Record], next_statuses: dict[str, Record]) -> list[str]:
    increases: Counter[str] = Counter()
    for name in statuses.keys() & next_statuses.keys():
        for key in ("received_bytes_by_type", "counters"):
            increases.update(next_statuses[name][key])
            increases.subtract(statuses[name][key])
    return [
        *(
            f"{sum(increases[str(number)] for number in types) * 8e-9 / TIMELINE_STEP_S:.1f}"
            for types in TRAFFIC_TYPES.values()
        ),
        *(f"{increases[key]:,}" for key in EVENT_COUNTERS.values()),
        *(
            format_quantiles(
                status["item_count"]
                for status in next_statuses.values()
                if status["role"] == role and status["item_count"] > 0
            )
            for role in ("edge", "merger")
        ),
        format_quantiles(status["network_delay_us"] / 1000 for status in next_statuses.values()),
    ]


def print_traffic(machines: list[Record]) -> None:
    statuses: dict[int, dict[str, Record]] = defaultdict(dict)
    for machine in machines:
        for step, samples in machine["statuses_by_step"].items():
            statuses[int(step)].update(samples)
    print_table(
        (
            "From, s",
            *(f"{purpose}, Gbit/s" for purpose in TRAFFIC_TYPES),
            *EVENT_COUNTERS,
            "At its end (half / 90% / largest): viewers of an edge",
            "Leaderships of a merger",
            "Network delay, ms",
        ),
        [
            (step * TIMELINE_STEP_S, *describe_step(statuses[step], statuses[step + 1]))
            for step in sorted(statuses)
            if step + 1 in statuses
        ],
    )


def print_recovery(machines: list[Record], warmup_s: float, cut_s: float, return_s: float) -> bool:
    """Returns whether the p99 has recovered from the return of a zone in time."""
    points = list_points(machines)
    before_ms, after_ms = (
        median(point["added_delay_p99_ms"] for point in points if start_s <= point["time_s"] < end_s)
        for start_s, end_s in (
            (warmup_s, cut_s),
            (return_s + RECOVERY_TIME_S, return_s + RECOVERY_TIME_S + TIMELINE_STEP_S),
        )
    )
    print(
        f"The median p99 was {before_ms:.0f} ms before the cut, and {after_ms:.0f} ms",
        f"from {RECOVERY_TIME_S} to {RECOVERY_TIME_S + TIMELINE_STEP_S} s after the return:",
        f"{after_ms / before_ms:.2f} times as much, with a limit of {MAX_RECOVERY_RATIO}.\n",
    )
    return bool(after_ms <= MAX_RECOVERY_RATIO * before_ms)
