#!/usr/bin/env python3
"""Run one machine's part of a fleet run. run_fleet.py, or any scheduler, starts it on every machine."""

import argparse
import gzip
import json
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fleet_plan import (
    LINGER_S,
    SHARD_START_S,
    SHARDS_PER_MACHINE,
    FleetPlan,
    add_run_options,
    write_compressed,
)
from machine_meter import measure_machine
from node_runner import NodeRunner
from shared_clock import measure_offsets, read_clock_us, serve_clock
from status_sampler import sample_statuses
from trace_exchange import check_partition, serve_partitions

MAX_LOG_BYTES = 4_000_000


def run_shard(plan: FleetPlan, shard_index: int, work_directory: Path, process_ids: dict[str, int]) -> None:
    publisher_shard_count = (plan.load_machine_count - plan.audience_machine_count) * SHARDS_PER_MACHINE
    options = {
        "coordinators": plan.coordinators,
        "start-time": plan.options.start_time,
        "credentials": plan.options.credentials,
        "shard-index": shard_index,
        "shard-count": plan.load_machine_count * SHARDS_PER_MACHINE,
        "publisher-shard-count": publisher_shard_count,
        "first-audience-shard": publisher_shard_count if plan.audience_machine_count else 0,
        **{kind: work_directory / f"{kind}-{shard_index}.json" for kind in ("record", "timeline", "frames")},
        "trace-directory": work_directory / "traces" if plan.options.audit else None,
        "trace-partition-count": plan.load_machine_count,
    }
    plan.sleep_until(SHARD_START_S)
    with open(work_directory / f"shard-{shard_index}.log", "w") as log_file, subprocess.Popen(
        [
            plan.options.program,
            "bench-shard",
            work_directory / "scenario.toml",
            *(f"--{name}={value}" for name, value in options.items() if value is not None),
        ],
        stdout=log_file,
        stderr=log_file,
    ) as shard:
        process_ids[f"shard-{shard_index}"] = shard.pid
        try:
            shard.wait(plan.duration_s + LINGER_S + 20 - plan.get_time())
        finally:
            shard.kill()


def run_relay_chain(plan: FleetPlan, work_directory: Path) -> None:
    options = plan.options
    subprocess.run(
        [
            sys.executable,
            Path(__file__).with_name("relay_chain.py"),
            f"--hosts={options.hosts}",
            f"--index={options.index}",
            f"--data-machine-count={plan.data_machine_count}",
            f"--start-time={options.start_time}",
            f"--duration-s={plan.duration_s}",
            f"--flow-count={plan.chain_flow_count}",
            f"--output={work_directory / 'chain.json'}",
        ],
        check=True,
    )


def run_machine(plan: FleetPlan, work_directory: Path) -> dict[str, Any]:
    options = plan.options
    (work_directory / "scenario.toml").write_text(plan.scenario_text)
    (work_directory / "nodes.toml").write_bytes(
        subprocess.check_output([options.program, "bench-config", work_directory / "scenario.toml"])
    )
    if options.index == plan.machine_count - 1:
        threading.Thread(target=serve_clock, daemon=True).start()
    process_ids: dict[str, int] = {}
    runners = [NodeRunner(plan, slot, work_directory, process_ids) for slot in plan.list_slots(options.index)]
    origin_us = read_clock_us() - round(1e6 * plan.get_time())
    with ThreadPoolExecutor(len(runners) + SHARDS_PER_MACHINE + 4) as pool:
        clock = pool.submit(measure_offsets, plan)
        usage = pool.submit(measure_machine, plan, process_ids)
        statuses = pool.submit(sample_statuses, plan, runners)
        tasks: list[Future[Any]] = [
            statuses,
            pool.submit(run_relay_chain, plan, work_directory),
            *(pool.submit(runner.run) for runner in runners),
            *(
                pool.submit(run_shard, plan, index, work_directory, process_ids)
                for index in plan.list_shard_indexes(options.index)
            ),
        ]
    audit_results = [result for runner in runners for result in runner.audit_results]
    if options.audit:
        with ThreadPoolExecutor() as pool:
            tasks.append(pool.submit(serve_partitions, plan, work_directory, clock.result()))
            if not runners:
                tasks.append(pool.submit(lambda: audit_results.append(check_partition(plan, work_directory))))
    return {
        "index": options.index,
        "start_time": options.start_time,
        "origin_us": origin_us,
        "clock": clock.result(),
        "has_tls": not options.insecure,
        "is_audience_only": options.index >= plan.machine_count - plan.audience_machine_count,
        **usage.result(),
        "statuses_by_step": {} if statuses.exception() else statuses.result(),
        "audit_results": audit_results,
        "faults": [fault for runner in runners for fault in runner.faults],
        "errors": [
            *(error for runner in runners for error in runner.errors),
            *(repr(task.exception()) for task in tasks if task.exception()),
        ],
        "nodes": [
            {
                "name": runner.slot.get_name(),
                "client_address": f"{runner.host}:{runner.client_port}",
                "status": runner.final_status,
            }
            for runner in runners
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_options(parser)
    parser.add_argument("--index", type=int, required=True, help="of this machine")
    parser.add_argument(
        "--start-time",
        type=float,
        required=True,
        help="Unix time of the scenario's start, 30 s ahead or more",
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    options.data_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.data_directory) as directory_name:
        work_directory = Path(directory_name).resolve()
        result = run_machine(FleetPlan(options), work_directory)
        write_compressed(options.output_directory / "machine.json.gz", result)
        for path in work_directory.iterdir():
            if path.suffix in (".json", ".log") or path.name == "scenario.toml":
                content = path.read_bytes()[: MAX_LOG_BYTES if path.suffix == ".log" else None]
                (options.output_directory / f"{path.name}.gz").write_bytes(gzip.compress(content))
    if result["errors"]:
        sys.exit(json.dumps(result["errors"]))


if __name__ == "__main__":
    main()
