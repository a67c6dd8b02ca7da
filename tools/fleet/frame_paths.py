"""Joins the machines' samples of single frames into the time that each frame spent in each hop."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from shared_clock import convert_time

# Each hop ends at the sampled point that is its key. The first starts when the frame was due.
HOP_NAMES = {
    "published": "Load generator",
    "ingest_received": "Publisher to ingest",
    "leader_received": "Ingest to leader",
    "processor_received": "Leader to processor",
    "processor_finished": "Video stage, with its work",
    "leader_decided": "Processor to leader",
    "leader_released": "Waiting for audio, with its work",
    "leader_committed": "Commit: to a follower's disk and back",
    "edge_received": "Leader to edge, with relays",
    "delivered": "Edge to viewer",
}


@dataclass(frozen=True)
class Passage:
    time_ms: float
    machine_index: int
    node: str


@dataclass(frozen=True)
class FramePath:
    due_ms: float
    added_delay_ms: float
    # By the keys of HOP_NAMES. A node that failed took its samples with it.
    passages: dict[str, Passage]

    def is_complete(self) -> bool:
        return len(self.passages) == len(HOP_NAMES)

    def list_hops(self) -> dict[str, tuple[Passage, Passage]]:
        """Returns the start and the end of each hop of a complete path."""
        ends = [self.passages[point] for point in HOP_NAMES]
        starts = [Passage(self.due_ms, ends[0].machine_index, ends[0].node), *ends[:-1]]
        return dict(zip(HOP_NAMES, zip(starts, ends)))

    def compute_duration(self, point: str) -> float:
        start, end = self.list_hops()[point]
        return end.time_ms - start.time_ms


def join_frame_paths(machines: list[dict[str, Any]]) -> list[FramePath]:
    """Each machine is the record of run_machine.py, with the shards' frame files as "frames"."""
    passages: dict[tuple[str, int, int], list[Passage]] = defaultdict(list)
    names_by_address = {}
    for machine in machines:
        sources = [(node["name"], node["status"] or {}) for node in machine["nodes"]]
        for name, source in [*sources, *(("generator", frames) for frames in machine["frames"])]:
            for point, channel, timestamp_us, time_us in source.get("frame_samples", []):
                passages[point, channel, timestamp_us].append(
                    Passage(convert_time(machine["clock"], time_us), machine["index"], name)
                )
        names_by_address.update({node["client_address"]: node["name"] for node in machine["nodes"]})

    paths = []
    for machine in machines:
        for delivery in (row for frames in machine["frames"] for row in frames["deliveries"]):
            channel, timestamp_us, due_us, ideal_us, arrival_us, monotonic_us, edge_address = delivery
            arrival_ms = convert_time(machine["clock"], monotonic_us)
            found = {"delivered": Passage(arrival_ms, machine["index"], "generator")}
            for point in HOP_NAMES:
                candidates = [
                    passage
                    for passage in passages.get((point, channel, timestamp_us), [])
                    if point != "edge_received" or passage.node == names_by_address.get(edge_address)
                ]
                # Of a hedge's two attempts, the first counts.
                if candidates:
                    found[point] = min(candidates, key=lambda passage: passage.time_ms)
            paths.append(
                FramePath(arrival_ms - (arrival_us - due_us) / 1000, (arrival_us - ideal_us) / 1000, found)
            )
    return paths
