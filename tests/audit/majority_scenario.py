"""Two replicas of a channel fail together with the active coordinator, and then for good."""

import asyncio
import time

from cluster import Node
from record import Interval
from scenario import PROGRESS_TIMEOUT_S, Scenario
from shim import TWO_WAY

MERGER_COUNT = 6
OUTAGE_DURATION_S = 5
# Exceeds the 3 s within which failures count as simultaneous.
REPAIR_WAIT_S = 6
# Shorter than the repair delay, so that the first replica is not replaced before the second fails.
PARTITION_INTERVAL_S = 0.5


class MajorityScenario(Scenario):
    async def select_replicas(self) -> list[Node]:
        """Returns those of a random channel, with a follower first."""
        await asyncio.sleep(REPAIR_WAIT_S)
        channel = self.random.choice(self.channels)
        incarnation = self.publishers[channel].request.resumed_incarnation
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            replicas = (await self.cluster.get_replica_sets(incarnation))[incarnation]
            leader = (await self.cluster.query_json("channel", "inspect", channel)).get("leader")
        self.random.shuffle(replicas)
        self.log_step(f"{channel=} {incarnation=} {leader=} replicas={[node.name for node in replicas]}")
        return replicas[::-1] if replicas[0].name == leader else replicas

    async def find_active_coordinator(self) -> Node:
        nodes = {node.name: node for node in self.cluster.nodes["coordinator"]}
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            while True:
                for entry in (await self.cluster.query_json("status"))["coordinators"]:
                    if entry["state"] == "active":
                        return nodes[entry["name"]]

    async def fail_majority_and_coordinator(self, action: str) -> None:
        nodes = [*self.random.sample(await self.select_replicas(), 2), await self.find_active_coordinator()]
        start = time.monotonic()
        await self.inject_fault(action, nodes, OUTAGE_DURATION_S)
        await self.wait_for_processed_output()
        self.record.continuous_intervals.append(Interval(start, time.monotonic()))

    async def lose_majority(self, loses_survivor: bool) -> None:
        """The survivor is in every quorum after the first partition, so it has every acknowledged unit."""
        *lost_nodes, survivor = await self.select_replicas()
        for node in lost_nodes:
            self.log_step(f"partition {node.name} permanently")
            node.set_partition_mode(TWO_WAY)
            await asyncio.sleep(PARTITION_INTERVAL_S)
        await self.wait_for_processed_output()
        # Without the loss of the survivor, the removal races with the spare merger's copy.
        await asyncio.sleep(REPAIR_WAIT_S * (2 if loses_survivor else self.random.random()))
        if loses_survivor:
            lost_nodes.append(survivor)
        self.log_step(f"remove {[node.name for node in lost_nodes]}")
        for node in lost_nodes:
            await node.kill_process()
            successor = self.cluster.create_successor("merger", node)
            successor.load_shim()
            successor.start_process()
        await self.cluster.remove_nodes(self.cluster.replaced_nodes)
        await self.wait_for_processed_output()

    async def run_steps(self, round_count: int) -> None:
        for node in self.cluster.list_nodes():
            node.load_shim()
        await self.start_workload()
        for _ in range(round_count):
            for action in self.random.sample(("pause", "kill", "partition", "power_loss"), 4):
                await self.fail_majority_and_coordinator(action)
        if self.cluster.has_three_copies:
            await self.lose_majority(loses_survivor=False)
            await self.read_live_outputs()
            await self.lose_majority(loses_survivor=True)
        await self.read_all_outputs()
