"""Lanes and duplicates while a leader and a lease holder fail together, and then the loss of two disks."""

import asyncio

from admin_clients import change_parameters
from clients import LANES_PIPELINE
from cluster import CONFIG, Node
from protocol import VIDEO
from scenario import PROGRESS_TIMEOUT_S, Scenario

# Without a spare merger, no repair can replace a replica between the losses of the two disks.
MERGER_COUNT = 3
STAGE = ('[[pipelines.stages]]\nname = "{}"\nkind = "synthetic"\n{}\n'
         "work = {{ delay_ms = {}, jitter_ms = 20 }}\n")
LANES_CONFIG = "".join([
    CONFIG, f'[[pipelines]]\nname = "{LANES_PIPELINE}"\n',
    STAGE.format("video", 'source = "video"\nmin_lanes = 3', 150), STAGE.format("denoise", "", 20),
    STAGE.format("captions", 'input = "denoise"', 20),
    STAGE.format("translate", 'input = "denoise"\nper_language = true', 20)])
# Of the leader, and of the holder.
ACTION_PAIRS = [("pause", "pause"), ("pause", "kill"), ("kill", "pause"), ("kill", "kill")]


class FailoverScenario(Scenario):
    channels = [f"{prefix}-{index}" for prefix in ("live", LANES_PIPELINE) for index in range(2)]

    async def select_leader_and_holder(self) -> tuple[Node, Node]:
        nodes = {node.name: node for node in self.cluster.list_nodes()}
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            while True:
                channel = self.random.choice(self.channels)
                status = await self.cluster.query_json("channel", "inspect", channel)
                holders = [track["processor"] for track in status.get("tracks", [])
                           if track.get("processor") in nodes]
                if holders and status.get("leader") in nodes:
                    return nodes[status["leader"]], nodes[self.random.choice(holders)]

    async def fail_leader_and_holder(self, leader_action: str, holder_action: str) -> None:
        """Either may fail first, so that a new leader inherits dead holders and unfinished hedges."""
        async def inject_later(action: str, node: Node, delay_s: float, duration_s: float) -> None:
            await asyncio.sleep(delay_s)
            await self.inject_fault(action, [node], duration_s)

        await self.wait_for_recovery()
        await asyncio.gather(*(
            inject_later(action, node, self.random.uniform(0, 0.3), self.random.uniform(0.1, 1.2))
            for action, node in zip((leader_action, holder_action), await self.select_leader_and_holder())))
        await self.wait_for_processed_output()

    async def wait_for_recovery(self) -> None:
        """The runbook's condition for the next merger to go."""
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            while True:
                nodes = (await self.cluster.query_json("node", "list"))["nodes"]
                if sum(node["role"] == "merger" and node["state"] == "up"
                       and node.get("recovering_replica_count") == 0 for node in nodes) == MERGER_COUNT:
                    return
                await asyncio.sleep(0.2)

    async def lose_two_disks(self) -> None:
        """The survivor is in every quorum after the first loss, so it has every acknowledged unit."""
        await self.wait_for_recovery()
        first, second = self.random.sample(self.cluster.nodes["merger"], 2)
        self.log_step(f"lose the disk of {first.name}")
        await first.kill_process()
        await self.wait_for_processed_output()
        self.log_step(f"lose the disk of {second.name}")
        await second.kill_process()
        for node in (first, second):
            self.cluster.create_successor("merger", node).start_process()
        await self.wait_for_processed_output()
        await self.read_live_outputs()
        await self.cluster.remove_nodes(self.cluster.replaced_nodes)

    async def run_steps(self, round_count: int) -> None:
        await self.start_workload()
        stop_request = asyncio.Event()
        disruptions = asyncio.gather(
            self.tasks.create_task(self.hedge_clients(stop_request)),
            self.tasks.create_task(change_parameters(self.cluster, self.channels[1:3], self.seed,
                                                     self.record.parameter_changes, stop_request)))
        for _ in range(round_count):
            await self.fail_one_processor(self.random.choice(("pause", "kill")), VIDEO)
            for actions in self.random.sample(ACTION_PAIRS, len(ACTION_PAIRS)):
                await self.fail_leader_and_holder(*actions)
            for node in self.cluster.nodes["coordinator"]:
                await self.inject_fault(self.random.choice(("pause", "kill")), [node], 1.5)
        await (self.lose_two_disks() if self.cluster.has_three_copies else self.read_live_outputs())
        stop_request.set()
        await disruptions
        await self.read_all_outputs()
