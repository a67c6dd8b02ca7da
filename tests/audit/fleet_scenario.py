"""A fleet with default settings and small disks, whose nodes fail and are replaced continuously."""

import asyncio
import signal
import subprocess
import time

from admin_clients import change_parameters
from clients import FULL_RATE_PREFIX
from cluster import Node
from generations import list_generations
from protocol import LANGUAGES, Cursor, WatchRequest
from record import Interval
from scenario import PROGRESS_TIMEOUT_S, Scenario
from shim import CONNECTED, TWO_WAY

MERGER_COUNT = 7
# The 90 replicas fit on seven of these disks, but not on the five that a double failure leaves.
DISK_SIZE = 1100 << 20
RETENTION_S = 60
LOAD_CHANNEL_COUNT = 24
MAX_DETAIL_SIZE = 20_000
SLOW_SYNC_S = 0.8
REPLACEMENT_COUNT = 4
REPLACEMENT_INTERVAL_S = 6
DOUBLE_FAULT_DURATION_S = 5
DOUBLE_FAULT_INTERVAL_S = 10
# One of the two mergers always returns with its disk, which keeps the run inside the durability promise.
DOUBLE_FAULTS = [("pause", "pause"), ("partition", "partition"), ("kill", "replace"),
                 ("fill_disk", "fill_disk"), ("slow_disk", "slow_disk")]
ROUND_DURATION_S = REPLACEMENT_COUNT * REPLACEMENT_INTERVAL_S + len(DOUBLE_FAULTS) * DOUBLE_FAULT_INTERVAL_S


class FleetScenario(Scenario):
    channels = [f"{FULL_RATE_PREFIX}{index}" for index in range(6)]

    def prepare_node(self, node: Node) -> None:
        node.load_shim(can_lose_power=False)
        assert node.shim
        node.shim.limit_disk(DISK_SIZE)

    async def follow_incarnations(self) -> None:
        """Reads each incarnation from its start at once, since the run outlasts the retention."""
        incarnations = {0}
        while True:
            for channel, publisher in self.publishers.items():
                if (incarnation := publisher.request.resumed_incarnation) not in incarnations:
                    incarnations.add(incarnation)
                    for language in LANGUAGES:
                        self.start_viewer(WatchRequest(channel, language, Cursor(incarnation, 0), True))
            await asyncio.sleep(0.01)

    def list_incarnations(self) -> list[tuple[str, int]]:
        """Returns those that lasted too briefly for follow_incarnations."""
        followed = {list_generations(viewer.client)[0] for viewer in self.viewers
                    if viewer.request.is_pinned and viewer.client.events}
        return [each for each in super().list_incarnations() if each[1] not in followed]

    async def run_load(self, duration_s: float) -> int:
        """Adds channels with the C++ clients, and returns the exit status of their own checker."""
        scenario_path, record_path = (self.cluster.directory / name for name in ("load.toml", "load.json"))
        scenario_path.write_text(f"name = 'load'\nduration_s = {duration_s}\n[[channels]]\n"
                                 f"count = {LOAD_CHANNEL_COUNT}\n[[viewers]]\nstart_s = 5\n")
        with (self.cluster.directory / "load.log").open("wb") as log:
            process = await asyncio.create_subprocess_exec(
                "setpriv", "--pdeathsig", "KILL", self.cluster.program, "bench-shard", scenario_path,
                *self.cluster.operator_flags, f"--start-time={time.time() + 3}", f"--record={record_path}",
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return await process.wait()

    async def fail_node(self, action: str, group: str, node: Node, duration_s: float) -> None:
        assert node.shim
        if action in ("pause", "kill"):
            return await self.inject_fault(action, [node], duration_s)
        self.log_step(f"{action} {node.name} {duration_s=:.2f}")
        if action == "replace":
            node.send_signal(signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            await node.kill_process()
            successor = self.cluster.create_successor(group, node)
            self.prepare_node(successor)
            successor.start_process()
            # Deleting a merger's files can take 15 s, which would move the later faults beyond the load.
            self.tasks.create_task(node.erase_data())
            return
        node.set_partition_mode(TWO_WAY if action == "partition" else CONNECTED)
        node.shim.limit_disk(DISK_SIZE, action == "fill_disk", SLOW_SYNC_S if action == "slow_disk" else 0)
        await asyncio.sleep(duration_s)
        node.set_partition_mode(CONNECTED)
        node.shim.limit_disk(DISK_SIZE)

    async def churn_group(self, group: str, stop_request: asyncio.Event) -> None:
        while not stop_request.is_set():
            await asyncio.sleep(self.random.uniform(3, 8))
            action = self.random.choice(("replace", "replace", "pause", "kill", "partition", "fill_disk"))
            node = self.random.choice(self.cluster.nodes[group])
            await self.fail_node(action, group, node, self.random.choice((0.1, 0.3, 3)))

    async def churn_mergers(self) -> None:
        for _ in range(REPLACEMENT_COUNT):
            node = self.random.choice(self.cluster.nodes["merger"])
            await asyncio.gather(self.fail_node("replace", "merger", node, 2),
                                 asyncio.sleep(REPLACEMENT_INTERVAL_S))
        for actions in self.random.sample(DOUBLE_FAULTS, len(DOUBLE_FAULTS)):
            incarnation = self.publishers[self.random.choice(self.channels)].request.resumed_incarnation
            async with asyncio.timeout(PROGRESS_TIMEOUT_S):
                replicas = (await self.cluster.get_replica_sets(incarnation))[incarnation]
            await asyncio.gather(asyncio.sleep(DOUBLE_FAULT_INTERVAL_S), *(
                self.fail_node(action, "merger", node, DOUBLE_FAULT_DURATION_S)
                for action, node in zip(actions, self.random.sample(replicas, 2))))

    async def run_steps(self, round_count: int) -> None:
        for node in self.cluster.list_nodes():
            self.prepare_node(node)
        follower = self.tasks.create_task(self.follow_incarnations())
        await self.start_workload()
        start = time.monotonic()
        load = self.tasks.create_task(self.run_load(RETENTION_S + round_count * ROUND_DURATION_S))
        self.log_step("fill the retention")
        await asyncio.sleep(RETENTION_S)
        stop_request = asyncio.Event()
        churns = [self.tasks.create_task(self.churn_group(group, stop_request))
                  for group in ("ingest", "video", "audio", "edge")]
        churns.append(self.tasks.create_task(self.hedge_clients(stop_request)))
        churns.append(self.tasks.create_task(change_parameters(
            self.cluster, self.channels[:3], self.seed, self.record.parameter_changes, stop_request)))
        for _ in range(round_count):
            await self.churn_mergers()
        stop_request.set()
        # The load has ended, and waits only 15 s for its logs, so this removal cannot follow the last faults
        # of the other roles.
        mergers = [node for node in self.cluster.replaced_nodes if node.name.startswith("merger")]
        await asyncio.gather(self.cluster.remove_nodes(mergers), *churns)
        self.record.continuous_intervals.append(Interval(start, time.monotonic()))
        await self.wait_for_processed_output()
        await self.cluster.remove_nodes([node for node in self.cluster.replaced_nodes if node not in mergers])
        follower.cancel()
        await self.read_all_outputs()
        if status := await load:
            details = "\n".join(path.read_text()[:MAX_DETAIL_SIZE]
                                for path in sorted(self.cluster.directory.glob("load.*")))
            raise RuntimeError(f"the load failed its own checks: {status=}\n{details}")
