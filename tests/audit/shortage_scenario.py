"""The mergers lose disk bandwidth, alone and together with other faults, so channels are suspended."""

import asyncio
import time
from collections.abc import Coroutine
from pathlib import Path

from clients import FULL_RATE_PREFIX
from cluster import Node
from protocol import LANGUAGES, WatchRequest
from record import Interval, Shortage
from scenario import Scenario

# Every channel uses all three, so one order applies to all channels.
MERGER_COUNT = 3
CONFIG = "[cluster]\nretention_s = 400\n"
MEASUREMENT_DURATION_S = 3
# Together they build a backlog of 1 s.
MILD_SHARE, MILD_DURATION_S = 0.5, 2
DEEP_SHARE_RANGE = (0.3, 0.45)
# On either side of the 10 s of suspension that end a channel.
SHORT_DURATION_S, LONG_DURATION_S = 6, 16
# A channel that is suspended again soon may count its earlier suspension too.
RECOVERY_DURATION_S = 10
OVERLAPPING_FAULTS = [("kill", "ingest"), ("pause", "ingest"), ("kill", "edge"), ("kill", "merger"),
                      ("pause", "merger"), ("kill", "video"), ("kill", "coordinator")]


def read_written_size(node: Node) -> int:
    assert node.process
    return int(Path(f"/proc/{node.process.pid}/io").read_text().partition("write_bytes:")[2].split()[0])


class ShortageScenario(Scenario):
    channels = [f"{FULL_RATE_PREFIX}{index}" for index in range(10)]

    async def start_workload(self) -> None:
        """Starts the channels one by one. The newest gets the highest priority, and the oldest the lowest."""
        for node in self.cluster.nodes["merger"]:
            node.load_shim(can_lose_power=False)
        for node in self.cluster.list_nodes():
            node.start_process()
        for channel in self.channels:
            publisher = self.start_publisher(channel)
            await self.wait_until_empty("admission", lambda: [] if publisher.is_acknowledged else [channel])
            self.live_viewers += [self.start_viewer(WatchRequest(channel, language), is_browser)
                                  for language, is_browser in zip(LANGUAGES, (False, True))]
        oldest, *others, newest = self.channels
        for channel, priority in ((newest, "1"), (oldest, "-1")):
            (await self.cluster.run_command("channel", "priority", channel, priority)).check_returncode()
        self.record.channel_order = [newest, *others, oldest]
        await self.wait_for_processed_output()

    async def measure_write_rate(self) -> float:
        node = self.cluster.nodes["merger"][0]
        start, start_size = time.monotonic(), read_written_size(node)
        await asyncio.sleep(MEASUREMENT_DURATION_S)
        return (read_written_size(node) - start_size) / (time.monotonic() - start)

    async def limit_disks(self, capacity_share: float, duration_s: float) -> None:
        """A commit needs two disks, so two slow disks are as much of a shortage as three."""
        nodes = self.random.sample(self.cluster.nodes["merger"], self.random.choice((2, 3)))
        bytes_per_second = int(capacity_share * self.write_rate)
        self.log_step(f"limit {[node.name for node in nodes]} {bytes_per_second=} {duration_s=}")
        start = time.monotonic()
        for limit, wait_s in ((bytes_per_second, duration_s), (0, 0)):
            for node in nodes:
                assert node.shim
                node.shim.limit_disk(0, bytes_per_second=limit)
            await asyncio.sleep(wait_s)
        self.record.shortages.append(
            Shortage(Interval(start, time.monotonic()), capacity_share, duration_s > MILD_DURATION_S))

    async def inject_overlapping_fault(self, action: str, group: str) -> None:
        """Begins once channels are suspended. A viewer then joins the lowest channel."""
        await asyncio.sleep(self.random.uniform(2, 4))
        self.start_viewer(WatchRequest(self.record.channel_order[-1], LANGUAGES[2]))
        nodes = self.cluster.nodes[group]
        await self.inject_fault(action, nodes if group == "coordinator" else [self.random.choice(nodes)],
                                self.random.uniform(0.3, 1.5))

    async def run_deep_shortage(self, duration_s: float, *others: Coroutine[None, None, None]) -> None:
        await asyncio.gather(self.limit_disks(self.random.uniform(*DEEP_SHARE_RANGE), duration_s), *others)
        await asyncio.sleep(RECOVERY_DURATION_S)
        self.channels = [channel for channel in self.channels if not self.publishers[channel].is_finished]
        self.live_viewers = [viewer for viewer in self.live_viewers if viewer.client.channel in self.channels]
        await self.wait_for_processed_output()

    async def run_steps(self, round_count: int) -> None:
        await self.start_workload()
        start = time.monotonic()
        self.write_rate = await self.measure_write_rate()
        await self.limit_disks(MILD_SHARE, MILD_DURATION_S)
        await asyncio.sleep(MEASUREMENT_DURATION_S)
        stop_request = asyncio.Event()
        hedges = self.tasks.create_task(self.hedge_clients(stop_request))
        for _ in range(round_count):
            await self.run_deep_shortage(SHORT_DURATION_S, *(
                self.inject_overlapping_fault(action, group)
                for group, action in {group: action for action, group
                                      in self.random.sample(OVERLAPPING_FAULTS, 3)}.items()))
        stop_request.set()
        await hedges
        await self.run_deep_shortage(LONG_DURATION_S)
        self.record.continuous_intervals.append(Interval(start, time.monotonic()))
        await self.read_all_outputs()
        if len(self.channels) == len(self.record.channel_order):
            raise RuntimeError(f"a shortage of {LONG_DURATION_S} s ended no channel: {self.write_rate=}")
