#!/usr/bin/env python3
"""Run one machine's part of a fleet test: a node that is replaced on a seeded schedule, or a load shard.

Start it on every machine with the same arguments. A replaced node goes silent (SIGSTOP), and a node with an
empty disk starts on its machine --replacement-delay-s later. Merge the shards' records with bench-merge.
"""

import argparse
import contextlib
import json
import math
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from machine_pauses import measure_pauses

ROLE_ARGUMENTS = {
    "coordinator": "coordinator --etcd-client-listen 0.0.0.0:7401 --etcd-peer-listen 0.0.0.0:7402",
    "ingest": "ingest --client-listen 0.0.0.0:7410",
    "merger": "merger",
    "video": "processor --pool video",
    "audio": "processor --pool audio",
    "edge": "edge --client-listen 0.0.0.0:7420",
}


def parse_pairs(text: str) -> dict[str, int]:
    return {key: int(value) for key, value in (pair.split("=") for pair in text.split(","))}


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--program", required=True)
parser.add_argument("--shard-program", help="for the load, so that one generator measures several releases")
parser.add_argument("--scenario", type=Path, required=True)
parser.add_argument("--layout", type=parse_pairs, required=True,
                    help="ROLE=COUNT,... in machine order: coordinators first, then the other roles, shard, "
                         "and optionally audience for shards that publish nothing")
parser.add_argument("--hosts", required=True, help="host name pattern, with {} for the machine index")
parser.add_argument("--index", type=int, required=True)
parser.add_argument("--order", type=lambda text: [int(index) for index in text.split(",")],
                    help="the machine indexes in the order of --layout, so that shards get quiet machines")
parser.add_argument("--stutter-interval", type=int, default=0, metavar="N",
                    help="pause every N-th node of each data role for 20 to 100 ms, a quarter of the time")
parser.add_argument("--start-time", type=float, required=True)
parser.add_argument("--data-directory", type=Path, required=True)
parser.add_argument("--output-directory", type=Path, required=True)
parser.add_argument("--replace", type=parse_pairs, default={}, help="ROLE=INTERVAL_S,...")
parser.add_argument("--replacement-delay-s", type=float, default=10)
parser.add_argument("--linger-s", type=float, default=60, help="how long nodes outlive the scenario")
parser.add_argument("--credentials", type=Path, help="the output of 'tracksplit credentials'; turns TLS on")
arguments = parser.parse_args()

layout = arguments.layout
roles = [role for role, count in layout.items() for _ in range(count)]
order = arguments.order or list(range(len(roles)))
layout_index = order.index(arguments.index)
role = roles[layout_index]
role_index = layout_index - roles.index(role)
scenario = tomllib.loads(arguments.scenario.read_text())
coordinators = ",".join(f"{arguments.hosts.format(index)}:7400" for index in order[:layout["coordinator"]])
arguments.output_directory.mkdir(parents=True, exist_ok=True)
log_file = open(arguments.output_directory / f"{role}.log", "a")


def sleep_until(offset_s: float) -> None:
    time.sleep(max(0.0, arguments.start_time + offset_s - time.time()))


def get_failure_times() -> list[float]:
    interval_s = arguments.replace.get(role)
    if interval_s is None:
        return []
    generator = random.Random(f"{scenario['seed']}:{role}")
    targets = generator.sample(range(layout[role]), layout[role])
    end_s = scenario["duration_s"] - 25
    times = [30 + (slot + generator.random() / 2) * interval_s
             for slot in range(math.ceil(end_s / interval_s))]
    return [at_s for at_s in times[targets.index(role_index)::len(targets)] if at_s < end_s]


def start_node(generation: int) -> subprocess.Popen[bytes]:
    shutil.rmtree(arguments.data_directory, ignore_errors=True)
    config_path = arguments.output_directory / "nodes.toml"
    config_path.write_bytes(subprocess.check_output([arguments.program, "bench-config", arguments.scenario]))
    if role == "coordinator":
        generation = 0  # Its replacement must have the same name and address.
    return subprocess.Popen([
        arguments.program, *ROLE_ARGUMENTS[role].split(), "--name", f"{role}-{role_index}-{generation}",
        *(["--credentials", arguments.credentials / role] if arguments.credentials else ["--insecure"]),
        "--zone", f"zone-{role_index % 3}", "--listen", f"0.0.0.0:{7400 + 100 * generation}",
        "--advertise-host", arguments.hosts.format(arguments.index), "--coordinators", coordinators,
        "--data-directory", arguments.data_directory, "--config", config_path,
    ], stdout=log_file, stderr=log_file, process_group=0)


def run_until(node: subprocess.Popen[bytes], offset_s: float) -> None:
    interval = arguments.stutter_interval
    if interval and role != "coordinator" and role_index % interval == interval // 2:
        generator = random.Random(f"{scenario['seed']}:{layout_index}")
        while time.time() + 0.4 < arguments.start_time + offset_s:
            time.sleep(generator.uniform(0.06, 0.3))
            os.killpg(node.pid, signal.SIGSTOP)
            time.sleep(generator.uniform(0.02, 0.1))
            os.killpg(node.pid, signal.SIGCONT)
    sleep_until(offset_s)


def record_pauses() -> None:
    sleep_until(scenario["warmup_s"])
    pauses = measure_pauses(scenario["duration_s"] - scenario["warmup_s"])
    record: dict[str, object] = {"name": f"{role}-{role_index}", **pauses}
    (arguments.output_directory / "pauses.json").write_text(json.dumps(record))


def run_node() -> None:
    node = start_node(0)
    for generation, at_s in enumerate(get_failure_times(), 1):
        run_until(node, at_s)
        os.killpg(node.pid, signal.SIGSTOP)
        with open(arguments.output_directory / "failures.txt", "a") as failures:
            print(f"{at_s:.2f} {role}-{role_index}", file=failures)
        sleep_until(at_s + arguments.replacement_delay_s)
        os.killpg(node.pid, signal.SIGKILL)
        node.wait()
        node = start_node(generation)
    run_until(node, scenario["duration_s"] + arguments.linger_s)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(node.pid, signal.SIGKILL)
    node.wait()


def run_shard() -> None:
    options = {
        "coordinators": coordinators,
        "start-time": arguments.start_time,
        "shard-index": layout_index - roles.index("shard"),
        "shard-count": layout["shard"] + layout.get("audience", 0),
        "publisher-shard-count": layout["shard"],
        "first-audience-shard": layout["shard"] if "audience" in layout else 0,
        "record": arguments.output_directory / "record.json",
        "timeline": arguments.output_directory / "timeline.json",
        "credentials": arguments.credentials,
    }
    sleep_until(-15)
    subprocess.run([arguments.shard_program or arguments.program, "bench-shard", arguments.scenario,
                    *(f"--{name}={value}" for name, value in options.items() if value is not None)],
                   stdout=log_file, stderr=log_file)


threading.Thread(target=record_pauses).start()
if role in ROLE_ARGUMENTS:
    run_node()
else:
    run_shard()
