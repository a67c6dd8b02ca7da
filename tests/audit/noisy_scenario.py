"""Mixed channels on stuttering nodes while others fail, and then a rollback together with an erasure."""

import asyncio
import random
import signal
import time

from admin_clients import change_parameters
from clients import FULL_RATE_PREFIX, LANES_PIPELINE
from cluster import Node
from record import Interval
from scenario import PARTITION_MODES, PROGRESS_TIMEOUT_S, Scenario
from shim import CONNECTED, TWO_WAY

MERGER_COUNT = 5
# Mostly below every hedge.
PAUSE_RANGE_S = (0.02, 0.08)
PAUSE_INTERVAL_RANGE_S = (0.1, 0.6)
STUTTERING_COUNTS = {"merger": 2, "video": 1, "audio": 1, "ingest": 1, "edge": 1}
# A third of the two ingests or edges is less than one node.
AVOIDED_GROUPS = ("merger", "video", "audio")
FAULT_COUNT = 3
# A merger's channels have three voters again after 3 s.
FAULT_INTERVAL_S = 4.5
# Below the repair delay, so that the third replica is still a voter when the others fail.
ISOLATION_DURATION_S = 0.6
# A unit reaches its third replica within this time.
REPLICATION_DELAY_S = 0.2


class NoisyScenario(Scenario):
    channels = ["live-0", *(f"{prefix}{index}" for prefix in (FULL_RATE_PREFIX, f"{LANES_PIPELINE}-")
                            for index in range(2))]

    async def inject_stutter(self, node: Node, stop_request: asyncio.Event) -> None:
        generator = random.Random(f"{self.seed}/{node.name}")
        while not stop_request.is_set():
            node.send_signal(signal.SIGSTOP)
            await asyncio.sleep(generator.uniform(*PAUSE_RANGE_S))
            node.send_signal(signal.SIGCONT)
            await asyncio.sleep(generator.uniform(*PAUSE_INTERVAL_RANGE_S))

    async def wait_for_avoidance(self, stuttering_nodes: list[Node]) -> None:
        stuttering_names = {node.name for node in stuttering_nodes}
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            while True:
                names = {node["name"] for node in (await self.cluster.query_json("node", "list"))["nodes"]
                         if node["is_avoided"]}
                for group, nodes in self.cluster.nodes.items():
                    if 3 * sum(node.name in names for node in nodes) > len(nodes):
                        raise RuntimeError(f"over a third of {group=} is avoided: {names=}")
                if {name.partition("-")[0] for name in names & stuttering_names} >= set(AVOIDED_GROUPS):
                    return self.log_step(f"avoided {sorted(names)}")
                await asyncio.sleep(0.5)

    async def fail_steady_node(self, group: str, stuttering_nodes: list[Node]) -> None:
        """These have received the work of the avoided nodes, which must then take it back."""
        await asyncio.sleep(self.random.uniform(0, 0.7))
        node = self.random.choice([each for each in self.cluster.nodes[group]
                                   if each not in stuttering_nodes])
        await self.inject_fault(self.random.choice(("pause", "kill", "power_loss", *PARTITION_MODES)), [node],
                                self.random.choice((0.1, 0.3, 1.2)))

    async def run_stutter(self, round_count: int) -> None:
        nodes = [node for group, count in STUTTERING_COUNTS.items()
                 for node in self.random.sample(self.cluster.nodes[group], count)]
        self.log_step(f"stutter {[node.name for node in nodes]}")
        start, stop_request = time.monotonic(), asyncio.Event()
        disruptions = [self.tasks.create_task(each) for each in (
            *(self.inject_stutter(node, stop_request) for node in nodes), self.hedge_clients(stop_request),
            change_parameters(self.cluster, self.channels[2:4], self.seed, self.record.parameter_changes,
                              stop_request))]
        await self.wait_for_avoidance(nodes)
        for _ in range(FAULT_COUNT * round_count):
            await asyncio.gather(asyncio.sleep(FAULT_INTERVAL_S),
                                 *(self.fail_steady_node(group, nodes) for group in STUTTERING_COUNTS))
        self.record.continuous_intervals.append(Interval(start, time.monotonic()))
        stop_request.set()
        await asyncio.gather(*disruptions)

    async def roll_back_and_erase(self, is_third_killed: bool) -> None:
        """Two replicas commit without the third. One of them then forgets that, and the other is erased."""
        incarnation = self.publishers[self.random.choice(self.channels)].request.resumed_incarnation
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            replicas = (await self.cluster.get_replica_sets(incarnation))[incarnation]
        rolled_back, erased, third = self.random.sample(replicas, 3)
        self.log_step(f"roll back {rolled_back.name}, erase {erased.name}, isolate {third.name} "
                      f"{incarnation=} {is_third_killed=}")
        start = time.monotonic()
        await rolled_back.take_snapshot()
        await asyncio.sleep(self.random.uniform(0, 0.5))
        third.set_partition_mode(TWO_WAY)
        await asyncio.sleep(ISOLATION_DURATION_S)
        killed = [rolled_back, erased] + [third] * is_third_killed
        await asyncio.gather(*(node.kill_process() for node in killed))
        self.record.data_loss_intervals.append(Interval(start - REPLICATION_DELAY_S, time.monotonic()))
        await asyncio.gather(rolled_back.restore_snapshot(), erased.erase_data())
        for node in killed:
            node.start_process()
        third.set_partition_mode(CONNECTED)
        await asyncio.sleep(FAULT_INTERVAL_S)
        await self.wait_for_processed_output()

    async def run_steps(self, round_count: int) -> None:
        for node in self.cluster.list_nodes():
            node.load_shim()
        await self.start_workload()
        await self.run_stutter(round_count)
        await self.inject_fault("power_loss", self.cluster.nodes["merger"], 0.2)
        await asyncio.sleep(FAULT_INTERVAL_S)
        await self.wait_for_processed_output()
        for is_third_killed in (True, False):
            await self.roll_back_and_erase(is_third_killed)
        await self.read_all_outputs()
