"""Runs a cluster under load and faults, and checks what its clients recorded. See README.md."""

import argparse
import asyncio
import gc
import pickle
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import failover_scenario
import fleet_scenario
import majority_scenario
import noisy_scenario
import shortage_scenario
from checker import Checker
from cluster import CHANNEL_CAPACITY, CONFIG, THREE_COPY_CONFIG, Cluster
from failover_scenario import FailoverScenario
from fleet_scenario import FleetScenario
from majority_scenario import MajorityScenario
from media_scenario import MediaScenario
from noisy_scenario import NoisyScenario
from record import Record
from scenario import Scenario
from shortage_scenario import ShortageScenario

EXAMPLES_PER_KIND = 4


async def run_scenario(scenario_class: type[Scenario], cluster: Cluster, record: Record, seed: int,
                       round_count: int) -> None:
    try:
        async with asyncio.TaskGroup() as tasks:
            scenario = scenario_class(cluster, record, seed, tasks)
            stall_recorder = tasks.create_task(scenario.record_client_stalls())
            await scenario.run_with_events(round_count)
            stall_recorder.cancel()
        cluster.check_processes()
        cluster.check_fault_effects()
    finally:
        await asyncio.gather(*(node.kill_process() for node in cluster.list_nodes()))


def report_violations(record: Record) -> int:
    checker = Checker(record, CHANNEL_CAPACITY)
    kinds: Counter[str] = Counter()
    for kind, evidence in checker.find_violations():
        kinds[kind] += 1
        if kinds[kind] <= EXAMPLES_PER_KIND:
            print(f"VIOLATION {kind}: {evidence}")
    print(f"broadcast_count={len(set(checker.broadcasts.values()))} "
          f"generation_count={len(checker.broadcasts)} {dict(checker.counts)}")
    print(f"encoder_session_count={len(record.encoder_sessions)} hls_file_count={len(checker.hls.files)} "
          f"http_statuses={dict(Counter(response.status for response in record.http_responses))}")
    print(f"event_count={len(record.followed_events)} parameter_change_count={len(record.parameter_changes)} "
          f"confirmed_count={sum(change.is_confirmed for change in record.parameter_changes)}")
    print(f"longest_gaps_s={checker.longest_gaps_s}")
    print(f"violations={dict(kinds)}")
    return kinds.total()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the tracksplit binary")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults and the merger count")
    parser.add_argument("--round-count", type=int, default=1, help="repetitions of the overlapping faults")
    parser.set_defaults(scenario_class=Scenario)
    parser.add_argument("--media", action="store_const", dest="scenario_class", const=MediaScenario,
                        help="adds real channels, partitions and power loss")
    parser.add_argument("--fleet", action="store_const", dest="scenario_class", const=FleetScenario,
                        help="replaces nodes continuously under load, with default settings")
    parser.add_argument("--failover", action="store_const", dest="scenario_class", const=FailoverScenario,
                        help="adds lanes, fails leaders together with lease holders, and loses two disks")
    parser.add_argument("--majority", action="store_const", dest="scenario_class", const=MajorityScenario,
                        help="fails two replicas with the active coordinator, then removes two and three")
    parser.add_argument("--noisy", action="store_const", dest="scenario_class", const=NoisyScenario,
                        help="fails nodes beside stuttering ones, then rolls one back and erases another")
    parser.add_argument("--shortage", action="store_const", dest="scenario_class", const=ShortageScenario,
                        help="limits the mergers' disk bandwidth, so that channels are suspended")
    parser.add_argument("--two-copies", action="store_true",
                        help="runs --failover or --majority with payload_copies=2, and loses no disks")
    parser.add_argument("--credentials", action="store_true", help="uses TLS, tokens and role certificates")
    parser.add_argument("--output-directory", type=Path, help="receives the nodes' logs and record.pickle")
    arguments = parser.parse_args()
    if arguments.credentials and arguments.scenario_class is MediaScenario:
        parser.error("--media does not support --credentials")
    merger_count, config = {
        FleetScenario: (fleet_scenario.MERGER_COUNT, ""),
        FailoverScenario: (failover_scenario.MERGER_COUNT, failover_scenario.LANES_CONFIG),
        MajorityScenario: (majority_scenario.MERGER_COUNT, CONFIG),
        NoisyScenario: (noisy_scenario.MERGER_COUNT, failover_scenario.LANES_CONFIG),
        ShortageScenario: (shortage_scenario.MERGER_COUNT, shortage_scenario.CONFIG),
    }.get(arguments.scenario_class, ((4, 5, 3)[arguments.seed % 3], CONFIG))
    if arguments.scenario_class in (FailoverScenario, MajorityScenario) and not arguments.two_copies:
        config = config.replace(CONFIG, THREE_COPY_CONFIG)
    # The record only grows, and collections over it would stall the clients.
    gc.disable()
    record = Record()
    is_complete = False
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tracksplit-audit-")))
        cluster = Cluster(arguments.program.resolve(), directory, merger_count, cleanup, config,
                          arguments.credentials)
        if arguments.scenario_class is MediaScenario:
            cluster.enable_media()
        try:
            asyncio.run(run_scenario(arguments.scenario_class, cluster, record, arguments.seed,
                                     arguments.round_count))
            is_complete = True
        except Exception:
            traceback.print_exc(file=sys.stdout)
        if arguments.output_directory:
            arguments.output_directory.mkdir(parents=True, exist_ok=True)
            (arguments.output_directory / "record.pickle").write_bytes(pickle.dumps(record))
            for path in (*directory.glob("*.log"), *directory.glob("*.json")):
                shutil.copy(path, arguments.output_directory)
    return 0 if report_violations(record) == 0 and is_complete else 1


if __name__ == "__main__":
    sys.exit(main())
