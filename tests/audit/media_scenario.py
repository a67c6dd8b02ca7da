"""Two real channels beside the synthetic ones, under short pauses, partitions and power loss as well."""

import asyncio
import time
from collections.abc import Sequence

from clients import POPULAR_CHANNEL, Viewer
from cluster import Cluster
from generations import list_generations
from media_clients import Encoder, HlsFollower
from protocol import AUDIO, LANGUAGES, VIDEO, WatchRequest
from record import Interval, QuorumLoss, Record, TimedFault
from scenario import OUTAGE_DURATION_S, PARTITION_MODES, POOLS, PROGRESS_TIMEOUT_S, Scenario

# Above the 100 ms of silence that start a hedge, and on both sides of the 250 ms silence timeout.
SHORT_PAUSE_RANGE_S = (0.1, 0.3)
# Output that was in flight during a fault is shorter than this, so it cannot pass for a recovery.
RECOVERY_DURATION_US = 1_000_000
POPULAR_VIEWER_COUNT = 16
QUORUM_SIZE = 2


class MediaScenario(Scenario):
    def __init__(self, cluster: Cluster, record: Record, seed: int, tasks: asyncio.TaskGroup) -> None:
        super().__init__(cluster, record, seed, tasks)
        self.encoders = [Encoder(f"real-{protocol}", protocol, ports, record.encoder_sessions)
                         for protocol, ports in cluster.encoder_ports.items()]
        self.followers = [HlsFollower(encoder.channel, port, record.http_responses)
                          for encoder in self.encoders for port in cluster.http_ports]
        self.media_viewers: list[Viewer] = []
        record.real_channels = {encoder.channel for encoder in self.encoders}

    async def wait_for_processed_output(self) -> None:
        targets_us = [max(viewer.processed_timestamps_us + viewer.fallback_timestamps_us)
                      + RECOVERY_DURATION_US for viewer in self.media_viewers]
        await super().wait_for_processed_output()
        await self.wait_until_empty("processed real output", lambda: [
            viewer.client.name for viewer, target_us in zip(self.media_viewers, targets_us)
            if min(viewer.processed_timestamps_us) < target_us])

    async def pause_briefly(self, groups: Sequence[str]) -> None:
        nodes = [node for group in groups for node in self.cluster.nodes[group]]
        for node in self.random.sample(nodes, len(nodes)):
            await self.inject_fault("pause", [node], self.random.uniform(*SHORT_PAUSE_RANGE_S))
            await asyncio.sleep(self.random.uniform(0, 0.3))
        await self.wait_for_processed_output()

    async def run_timed_faults(self) -> None:
        for source in (VIDEO, AUDIO):
            start = time.monotonic()
            await self.pause_briefly([POOLS[source]] * 2)
            self.record.timed_faults.append(
                TimedFault(f"short pauses {POOLS[source]}", Interval(start, time.monotonic()), source))
            for action in ("pause", "kill", *PARTITION_MODES):
                await self.fail_one_processor(action, source)

    async def lose_real_quorum(self) -> None:
        """Keeps two replicas of a real channel down beyond the quorum timeout."""
        broadcast = list_generations(self.random.choice(self.media_viewers).client)[0]
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            replica_sets = await self.cluster.get_replica_sets(broadcast)
        nodes = replica_sets[broadcast][:2]
        start = time.monotonic()
        await self.inject_fault("kill", nodes, OUTAGE_DURATION_S)
        await self.wait_for_processed_output()
        self.record.quorum_losses += [
            QuorumLoss(incarnation, Interval(start, time.monotonic()))
            for incarnation, replicas in replica_sets.items()
            if len(set(replicas) - set(nodes)) < QUORUM_SIZE]

    async def overlap_faults(self, action: str, all_mergers: bool) -> None:
        """Records a restart of all mergers as a quorum loss, because a restarted merger counts as failed."""
        incarnations = self.list_incarnations()
        await super().overlap_faults(action, all_mergers)
        if all_mergers and action in ("kill", "power_loss"):
            start = max(node.kill_time for node in self.cluster.nodes["merger"])
            self.record.quorum_losses += [QuorumLoss(incarnation, Interval(start, time.monotonic()))
                                          for _, incarnation in incarnations]

    async def run_round(self) -> None:
        await self.pause_briefly(list(self.cluster.nodes))
        steps = [(action, all_mergers) for all_mergers in (False, True)
                 for action in ("pause", "kill", "power_loss", "wipe", "rollback", *PARTITION_MODES)]
        for action, all_mergers in self.random.sample(steps, len(steps)):
            await self.overlap_faults(action, all_mergers)
        await self.lose_real_quorum()
        await self.inject_fault("power_loss", self.cluster.list_nodes(), 0.2)
        await self.wait_for_processed_output()

    def list_incarnations(self) -> list[tuple[str, int]]:
        return sorted({*super().list_incarnations(), *(
            (each.client.channel, list_generations(each.client)[0]) for each in self.media_viewers)})

    async def run_steps(self, round_count: int) -> None:
        """With `round_count` zero, only a few faults and no time limits: the short run for a busy machine."""
        await self.start_workload()
        self.start_publisher(POPULAR_CHANNEL)
        for _ in range(POPULAR_VIEWER_COUNT):
            self.start_viewer(WatchRequest(POPULAR_CHANNEL, LANGUAGES[0]))
        for follower in self.followers:
            follower.start()
        for encoder in self.encoders:
            self.tasks.create_task(encoder.run_until_finished())
            self.media_viewers += [self.start_viewer(WatchRequest(encoder.channel, language))
                                   for language in self.record.get_languages(encoder.channel)]
            self.media_viewers += [self.start_viewer(WatchRequest(encoder.channel, LANGUAGES[0]), True)
                                   for _ in self.cluster.http_ports]
        await self.wait_for_processed_output()
        if round_count:
            await self.run_timed_faults()
        else:
            await self.pause_briefly(POOLS)
            await self.overlap_faults("partition", False)
            await self.overlap_faults("power_loss", True)
        for _ in range(round_count):
            await self.run_round()
        await self.inject_fault("kill", self.cluster.nodes["video"], 1.5)
        await self.wait_for_processed_output()
        for encoder in self.encoders:
            encoder.stop_request.set()
        await self.read_all_outputs()
        await self.wait_until_empty("end of the real channels", lambda: [
            *(encoder.channel for encoder in self.encoders if not encoder.is_finished),
            *(follower.name for follower in self.followers if not follower.has_ended())])
        for follower in self.followers:
            follower.stop_request.set()
            await asyncio.to_thread(follower.join)
