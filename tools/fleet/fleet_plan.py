"""What all machines of a fleet run agree on: the options, the nodes' placement, and the faults."""

import argparse
import gzip
import json
import math
import random
import re
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ZONE_COUNT = 3
SHARDS_PER_MACHINE = 2
# All times are in seconds from the start of the scenario.
NODE_START_S = -25
SHARD_START_S = -12
# How long the nodes outlive the scenario, while viewers receive its last units.
LINGER_S = 22
TIMELINE_STEP_S = 5


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--program", required=True, help="tracksplit, at the same path on every machine")
    parser.add_argument("--fleet", type=Path, required=True, help="a file of tools/fleet/fleets")
    parser.add_argument("--scenario", type=Path, required=True, help="the load at full size")
    parser.add_argument("--hosts", required=True, help="host name pattern, with {} for the machine index")
    parser.add_argument(
        "--data-directory", type=Path, required=True, help="a run uses a new directory inside it"
    )
    security = parser.add_mutually_exclusive_group(required=True)
    security.add_argument(
        "--credentials", type=Path, help="the output of 'tracksplit credentials' for all hosts"
    )
    security.add_argument("--insecure", action="store_true", help="runs without TLS")
    parser.add_argument("--replace", action="store_true", help="replaces nodes at the fleet's intervals")
    parser.add_argument(
        "--pause-coordinator", type=float, metavar="AT_S", help="pauses the active one for 5 s"
    )
    parser.add_argument(
        "--fail-edge", type=float, metavar="AT_S", help="replaces the first edge at that time"
    )
    parser.add_argument(
        "--audit", action="store_true", help="checks that acknowledged units were on two disks"
    )


def write_compressed(path: Path, document: object) -> None:
    path.write_bytes(gzip.compress(json.dumps(document, separators=(",", ":")).encode()))


def read_compressed(path: Path) -> Any:
    return json.loads(gzip.decompress(path.read_bytes()))


def extract_archive(content: bytes, directory: Path) -> None:
    directory.mkdir(parents=True)
    subprocess.run(["tar", "-xz", "-C", directory], input=content, check=True)


@dataclass(frozen=True)
class NodeSlot:
    """A node and its replacements."""

    role: str
    role_index: int
    # Among the nodes of its machine.
    slot_index: int

    def get_name(self) -> str:
        return f"{self.role}-{self.role_index}"


class FleetPlan:
    """The first machines run the nodes in turn, and the others the load. Zones alternate by machine."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        fleet = tomllib.loads(options.fleet.read_text())
        self.layout: dict[str, int] = fleet["layout"]
        self.replacement_intervals_s: dict[str, float] = (
            fleet["replacement_interval_s"] if options.replace else {}
        )
        self.data_machine_count: int = fleet["data_machine_count"]
        self.load_machine_count: int = fleet["load_machine_count"]
        # The last load machines carry the audience, and the others publish. With 0, all do both.
        self.audience_machine_count: int = fleet.get("audience_machine_count", 0)
        if not 0 <= self.audience_machine_count < self.load_machine_count:
            raise ValueError(
                f"audience_machine_count={self.audience_machine_count} must be from 0 to"
                f" load_machine_count={self.load_machine_count} - 1"
            )
        self.chain_flow_count: int = fleet.get("chain_flow_count", 4)
        self.machine_count = self.data_machine_count + self.load_machine_count
        self.scenario_text = re.sub(
            r"(?m)^(count|min_admitted_channel_count) = (\d+)",
            lambda match: f"{match[1]} = {math.ceil(int(match[2]) * fleet['load_share'])}",
            options.scenario.read_text(),
        )
        self.scenario = tomllib.loads(self.scenario_text)
        self.warmup_s: float = self.scenario["warmup_s"]
        self.duration_s: float = self.scenario["duration_s"]
        self.coordinators = ",".join(
            f"{self.get_host(index)}:8000" for index in range(self.layout["coordinator"])
        )

    def get_host(self, machine_index: int) -> str:
        return str(self.options.hosts.format(machine_index))

    def get_status_command(self) -> list[str]:
        security = ["--credentials", str(self.options.credentials)] if self.options.credentials else []
        return [self.options.program, "bench-status", *security]

    def get_time(self) -> float:
        return float(time.time() - self.options.start_time)

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0.0, time_s - self.get_time()))

    def list_slots(self, machine_index: int) -> list[NodeSlot]:
        if machine_index >= self.data_machine_count:
            return []
        roles = sorted(self.layout, key=lambda role: role != "coordinator")
        nodes = [(role, role_index) for role in roles for role_index in range(self.layout[role])]
        return [
            NodeSlot(*node, slot_index)
            for slot_index, node in enumerate(nodes[machine_index::self.data_machine_count])
        ]

    def list_shard_indexes(self, machine_index: int) -> range:
        first_index = (machine_index - self.data_machine_count) * SHARDS_PER_MACHINE
        return range(first_index, first_index + SHARDS_PER_MACHINE) if first_index >= 0 else range(0)

    def list_failure_times(self, slot: NodeSlot) -> list[float]:
        times = []
        if interval_s := self.replacement_intervals_s.get(slot.role):
            generator = random.Random(f"{self.scenario['seed']}:{slot.role}")
            targets = generator.sample(range(self.layout[slot.role]), self.layout[slot.role])
            end_s = self.duration_s - 15
            role_times = [
                self.warmup_s + (index + generator.random() / 2) * interval_s
                for index in range(math.ceil(end_s / interval_s))
            ]
            times = [
                at_s for at_s in role_times[targets.index(slot.role_index)::len(targets)] if at_s < end_s
            ]
        if self.options.fail_edge is not None and slot.get_name() == "edge-0":
            times.append(self.options.fail_edge)
        return sorted(times)
