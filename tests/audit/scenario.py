"""The workload and the faults. The seed selects the nodes, the order, the overlaps and the durations."""

import asyncio
import random
import signal
import time
from collections.abc import Callable, Coroutine, Sequence

from admin_clients import read_events
from clients import Publisher, Viewer, make_unit, send_invalid_input
from cluster import CHANNEL_CAPACITY, Cluster, Node
from connections import Endpoint
from protocol import (AUDIO, FRAME_HEADER, LANGUAGES, VIDEO, ClientMessage, Cursor, Error, ErrorCode,
                      Progress, PublishRequest, WatchRequest, encode_frame, encode_message)
from record import Client, Interval, Record, TimedFault
from shim import CONNECTED, ONE_WAY, TWO_WAY

# Detects a hang; it is not a speed limit.
PROGRESS_TIMEOUT_S = 90
OUTAGE_DURATION_S = 7.5
OUTAGE_ATTEMPT_COUNT = 3
STALL_PROBE_INTERVAL_S = 0.01
DATA_LOSS_ACTIONS = ("wipe", "rollback")
PARTITION_MODES = {"partition": TWO_WAY, "one_way_partition": ONE_WAY}
POOLS = ("video", "audio")


class Scenario:
    channels = [f"live-{index}" for index in range(4)]

    def __init__(self, cluster: Cluster, record: Record, seed: int, tasks: asyncio.TaskGroup) -> None:
        self.cluster = cluster
        self.record = record
        self.seed = seed
        self.tasks = tasks
        self.random = random.Random(seed)
        self.ingests = cluster.list_endpoints(cluster.ingest_ports)
        self.edges = cluster.list_endpoints(cluster.edge_ports)
        self.publishers: dict[str, Publisher] = {}
        self.viewers: list[Viewer] = []
        self.live_viewers: list[Viewer] = []
        # Only these nodes lose data, so every acknowledged unit keeps one of its two disks.
        self.unreliable_nodes = {group: self.random.choice(nodes) for group, nodes in cluster.nodes.items()}

    def log_step(self, description: str) -> None:
        print(f"{time.strftime('%H:%M:%S')} {time.monotonic():.3f} {description}", flush=True)

    async def record_client_stalls(self) -> None:
        while True:
            due_time = time.monotonic() + STALL_PROBE_INTERVAL_S
            await asyncio.sleep(STALL_PROBE_INTERVAL_S)
            if time.monotonic() > due_time + STALL_PROBE_INTERVAL_S:
                self.record.client_stalls.append(Interval(due_time, time.monotonic()))

    async def wait_until_empty(self, description: str, list_pending: Callable[[], list[str]]) -> None:
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        while pending := list_pending():
            self.cluster.check_processes()
            if time.monotonic() > deadline:
                raise RuntimeError(f"no {description} within {PROGRESS_TIMEOUT_S} s: {pending=}")
            await asyncio.sleep(0.05)

    async def wait_for_output(self, get_timestamp_us: Callable[[Viewer], int], description: str) -> None:
        """Waits until `get_timestamp_us` of every live viewer has reached a unit that is captured now."""
        await self.wait_until_empty("acknowledgement", lambda: [
            channel for channel in self.channels if not self.publishers[channel].is_acknowledged])
        targets_us = {name: self.publishers[name].get_output_timestamp_us() for name in self.channels}
        await self.wait_until_empty(description, lambda: [
            viewer.client.name for viewer in self.live_viewers
            if get_timestamp_us(viewer) < targets_us[viewer.client.channel]])

    async def wait_for_processed_output(self) -> None:
        await self.wait_for_output(lambda viewer: min(viewer.processed_timestamps_us), "processed output")

    def start_publisher(self, channel: str, may_be_refused: bool = False) -> Publisher:
        previous = self.publishers.get(channel)
        session_index = previous.session_index + 1 if previous else 0
        client = Client(f"{channel}/session-{session_index}", channel, may_be_refused=may_be_refused)
        self.record.publishers.append(client)
        publisher = Publisher(client, self.ingests, self.seed, session_index)
        self.publishers[channel] = publisher
        self.tasks.create_task(publisher.run_until_finished())
        return publisher

    def start_viewer(self, request: WatchRequest, is_browser: bool = False) -> Viewer:
        name = f"{'browser' if is_browser else 'viewer'}-{len(self.viewers)}"
        client = Client(f"{request.channel}/{request.language}/{name}", request.channel,
                        is_browser=is_browser)
        self.record.viewers.append(client)
        endpoints = self.cluster.list_endpoints(self.cluster.http_ports) if is_browser else self.edges
        self.viewers.append(Viewer(client, endpoints, self.seed, request, self.record.viewers, self.tasks))
        self.tasks.create_task(self.viewers[-1].run_until_finished())
        return self.viewers[-1]

    async def inject_shim_fault(self, action: str, nodes: Sequence[Node], duration_s: float) -> None:
        self.log_step(f"{action} {[node.name for node in nodes]} {duration_s=:.2f}")
        if action == "power_loss":
            change_counts = await asyncio.gather(*(node.cut_power() for node in nodes))
            self.log_step(f"reverted {sum(change_counts)} unsynced changes")
            await asyncio.sleep(duration_s)
            for node in nodes:
                node.start_process()
            return
        for node in nodes:
            node.set_partition_mode(PARTITION_MODES[action])
        await asyncio.sleep(duration_s)
        for node in nodes:
            node.set_partition_mode(CONNECTED)

    async def inject_fault(self, action: str, nodes: Sequence[Node], duration_s: float) -> None:
        """`action` is pause, kill, wipe, rollback or a shim fault. Only unreliable nodes lose synced data."""
        if action == "power_loss" or action in PARTITION_MODES:
            return await self.inject_shim_fault(action, nodes, duration_s)
        loses_data = action in DATA_LOSS_ACTIONS
        unreliable_nodes = [node for node in nodes if node in self.unreliable_nodes.values()]
        if action == "rollback":
            await asyncio.gather(*(node.take_snapshot() for node in unreliable_nodes))
            await asyncio.sleep(1)
        self.log_step(f"{action} {[node.name for node in nodes]} {duration_s=:.2f}"
                      + (f" data_loss={[node.name for node in unreliable_nodes]}" if loses_data else ""))
        for node in nodes:
            node.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        if action != "pause":
            await asyncio.gather(*(node.kill_process() for node in nodes))
        await asyncio.sleep(duration_s)
        for node in unreliable_nodes:
            if loses_data:
                await (node.erase_data() if action == "wipe" else node.restore_snapshot())
        for node in nodes:
            if action == "pause":
                node.send_signal(signal.SIGCONT)
            else:
                node.start_process()

    async def fail_one_processor(self, action: str, source: int) -> None:
        start = time.monotonic()
        node = self.random.choice(self.cluster.nodes[POOLS[source]])
        # The fault outlasts the promised 2 s, so that the node's return cannot satisfy the check.
        await self.inject_fault(action, [node], 2.3)
        await self.wait_for_processed_output()
        self.record.timed_faults.append(
            TimedFault(f"{action} {node.name}", Interval(start, time.monotonic()), source))

    async def fail_pool(self, source: int) -> None:
        self.log_step(f"kill every {POOLS[source]} processor")
        start = time.monotonic()
        nodes = self.cluster.nodes[POOLS[source]]
        await asyncio.gather(*(node.kill_process() for node in nodes))
        await self.wait_for_output(lambda viewer: viewer.fallback_timestamps_us[source], "fallback output")
        for node in nodes:
            node.start_process()
        await self.wait_for_processed_output()
        self.record.timed_faults.append(
            TimedFault(f"kill pool {POOLS[source]}", Interval(start, time.monotonic()), source, False))

    async def send_invalid_inputs(self) -> None:
        """Each channel gets valid units and an invalid one. A second session then ends it."""
        ingest, edge = self.ingests[0], self.edges[0]

        async def expect_error(name: str, code: ErrorCode, request: ClientMessage, endpoint: Endpoint,
                               messages: Sequence[ClientMessage] = ()) -> None:
            while True:
                client = Client(name, name, expected_error=code)
                await send_invalid_input(client, endpoint, request, list(messages))
                answer = client.events[-1].message
                if len(client.events) > 2 or not isinstance(answer, Error) or answer.code not in (
                        ErrorCode.UNAVAILABLE, ErrorCode.CAPACITY_EXHAUSTED):
                    break
                await asyncio.sleep(0.1)
            (self.record.publishers if endpoint == ingest else self.record.viewers).append(client)

        async def publish_invalid_unit(code: ErrorCode, **fields: int) -> None:
            channel = f"invalid-{code.name.lower()}"
            units = [make_unit(channel, 9, source, sequence) for sequence in range(4) for source in (0, 1)]
            units[-2] = units[-2]._replace(**fields)  # type: ignore[arg-type]
            await expect_error(channel, code, PublishRequest(channel, 1), ingest, units)
            publisher = self.start_publisher(channel)
            await self.wait_until_empty("takeover", lambda: [] if publisher.is_acknowledged else [channel])
            publisher.end_stream()

        self.log_step("invalid input")
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            await asyncio.gather(
                publish_invalid_unit(ErrorCode.BAD_CHECKSUM, checksum=1),
                publish_invalid_unit(ErrorCode.TIMESTAMP_REGRESSION, timestamp_us=5),
                publish_invalid_unit(ErrorCode.SEQUENCE_GAP, sequence=4),
                publish_invalid_unit(ErrorCode.MALFORMED_MESSAGE, source=2),
                expect_error("name", ErrorCode.INVALID_REQUEST, PublishRequest("../a b", 1), ingest),
                expect_error("session", ErrorCode.INVALID_REQUEST, PublishRequest("a", 0), ingest),
                expect_error("channel", ErrorCode.UNKNOWN_CHANNEL,
                             encode_message(WatchRequest("absent", "es")), edge),
                expect_error("language", ErrorCode.UNKNOWN_LANGUAGE,
                             encode_message(WatchRequest(self.channels[0], "xx")), edge),
                *(expect_error(f"{name}/{endpoint.port}", code, frame, endpoint)
                  for endpoint, request_type in ((ingest, 10), (edge, 20))
                  for name, code, frame in (
                      ("type", ErrorCode.MALFORMED_MESSAGE, encode_frame(999, b"")),
                      ("body", ErrorCode.MALFORMED_MESSAGE, encode_frame(request_type, b"\xff" * 9)),
                      ("version", ErrorCode.UNSUPPORTED_VERSION, FRAME_HEADER.pack(0, 2, request_type)),
                      ("size", ErrorCode.MESSAGE_TOO_LARGE, FRAME_HEADER.pack(1 << 31, 1, request_type)))))

    async def overload_cluster(self) -> None:
        self.log_step("overload")
        start = time.monotonic()
        publishers = [self.start_publisher(f"extra-{index}", True) for index in range(CHANNEL_CAPACITY)]
        await self.wait_until_empty("admission decision", lambda: [
            each.client.name for each in publishers if not (each.is_acknowledged or each.is_finished)])
        await self.wait_for_processed_output()
        self.record.timed_faults.append(TimedFault("overload", Interval(start, time.monotonic())))
        for publisher in publishers:
            publisher.end_stream()

    async def disrupt_clients(self, delay_s: float, takeover_channel: str, viewer: Viewer,
                              cursor_fraction: float) -> None:
        await asyncio.sleep(delay_s)
        self.log_step(f"reconnect clients, take over {takeover_channel}")
        for client in [*self.publishers.values(), *self.live_viewers[::3]]:
            client.drop_connection()
        self.publishers[takeover_channel].client.expected_error = ErrorCode.REPLACED
        self.start_publisher(takeover_channel)
        assert viewer.request.cursor
        incarnation, next_bundle = viewer.request.cursor
        self.start_viewer(WatchRequest(viewer.request.channel, viewer.request.language,
                                       Cursor(incarnation, int(next_bundle * cursor_fraction)), True))

    async def overlap_faults(self, action: str, all_mergers: bool) -> None:
        """Applies `action` to every role at nearly the same time, while clients reconnect and take over."""
        async def inject_later(delay_s: float, nodes: list[Node], duration_s: float) -> None:
            await asyncio.sleep(delay_s)
            await self.inject_fault(action, nodes, duration_s)

        faults: list[Coroutine[None, None, None]] = [self.disrupt_clients(
            self.random.uniform(0, 1.5), self.random.choice(self.channels),
            self.random.choice(self.live_viewers), self.random.random())]
        for group, nodes in self.cluster.nodes.items():
            if not (group == "merger" and all_mergers):
                loses_data = action in DATA_LOSS_ACTIONS
                nodes = [self.unreliable_nodes[group] if loses_data else self.random.choice(nodes)]
            faults.append(inject_later(self.random.uniform(0, 0.7), nodes, self.random.uniform(0.1, 1.2)))
        await asyncio.gather(*faults)
        await self.wait_for_processed_output()

    async def lose_quorum(self) -> None:
        """Keeps two replicas of a channel down beyond the quorum timeout, while other encoders restart.

        A takeover must continue that channel, unless too few mergers are left to tell an outage of the
        whole cluster from it. An attempt is void if a repair had just moved one of the two replicas.
        """
        channel, *restarted_channels = self.random.sample(self.channels, 3)
        incarnation = self.publishers[channel].request.resumed_incarnation
        event_count = len(self.record.followed_events)
        for _ in range(OUTAGE_ATTEMPT_COUNT):
            async with asyncio.timeout(PROGRESS_TIMEOUT_S):
                nodes = (await self.cluster.get_replica_sets(incarnation))[incarnation][:2]
            outage = self.tasks.create_task(self.inject_fault("kill", nodes, OUTAGE_DURATION_S))
            entries, _ = await asyncio.gather(self.cluster.query_json("channel", "list"), asyncio.sleep(0.5))
            had_moved = any(each["incarnation"] == incarnation
                            and (each["retiring"] or any(node.name not in each["replicas"] for node in nodes))
                            for each in entries["channels"])
            for restarted_channel in restarted_channels:
                self.log_step(f"restart the encoder of {restarted_channel}")
                self.publishers[restarted_channel].abandon_session()
                self.start_publisher(restarted_channel)
            await outage
            await self.wait_for_processed_output()
            if len(self.cluster.nodes["merger"]) == 3 or any(
                    (event["type"], event.get("incarnation")) == ("channel.continued", incarnation)
                    for event in self.record.followed_events[event_count:]):
                return
            if not had_moved:
                raise RuntimeError(f"no takeover after the loss of two replicas: {channel=}")
        raise RuntimeError(f"a replica moved before each of {OUTAGE_ATTEMPT_COUNT} outages: {channel=}")

    async def fail_nodes_without_coordinators(self) -> None:
        """Output must resume while every coordinator, and one node of each other role, is still down."""
        nodes = [node for group, members in self.cluster.nodes.items()
                 for node in (members if group == "coordinator" else [self.random.choice(members)])]
        self.log_step(f"kill {[node.name for node in nodes]}")
        for node in nodes:
            await node.kill_process()
        await self.wait_for_processed_output()
        for node in nodes:
            node.start_process()
        await self.wait_for_processed_output()

    def list_incarnations(self) -> list[tuple[str, int]]:
        return sorted({(client.channel, message.incarnation) for client in self.record.publishers
                       for _, message in client.events
                       if isinstance(message, Progress) and message.incarnation})

    async def restart_cluster(self) -> None:
        """Kills every node, if possible just after a coordinator has changed etcd's membership."""
        node = self.cluster.nodes["coordinator"][1]
        await self.inject_fault("kill", [node], 0)
        log_size = node.log_path.stat().st_size
        deadline = time.monotonic() + 3
        while b"now votes" not in node.log_path.read_bytes()[log_size:] and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        await self.inject_fault("kill", self.cluster.list_nodes(), 0.2)
        await self.wait_for_processed_output()

    async def reuse_channel_name(self) -> None:
        """A live viewer that resumes a stream after its end must not be moved to the name's next stream."""
        self.log_step("end a channel and publish its name again")
        first = self.start_publisher("reused")
        await self.wait_until_empty("acknowledgement", lambda: [] if first.is_acknowledged else ["reused"])
        await asyncio.sleep(0.2)
        first.end_stream()
        await self.wait_until_empty("end of stream", lambda: [] if first.is_finished else ["reused"])
        await asyncio.sleep(1)
        second = self.start_publisher("reused")
        await self.wait_until_empty("acknowledgement", lambda: [] if second.is_acknowledged else ["reused"])
        self.start_viewer(WatchRequest("reused", "es", Cursor(first.request.resumed_incarnation, 0)))
        second.end_stream()

    async def read_live_outputs(self) -> None:
        """Reads each channel from its first bundle in every language, up to a unit that is captured now."""
        self.log_step("read the live channels from their start")
        viewers = [self.start_viewer(WatchRequest(channel, language, Cursor(incarnation, 0), True))
                   for channel in self.channels for language in LANGUAGES
                   for incarnation in [self.publishers[channel].request.resumed_incarnation]]
        targets_us = {name: self.publishers[name].get_output_timestamp_us() for name in self.channels}
        await self.wait_until_empty("retained output", lambda: [
            viewer.client.name for viewer in viewers
            if min(viewer.processed_timestamps_us) < targets_us[viewer.client.channel]])

    async def read_all_outputs(self) -> None:
        """Ends the streams, then reads each incarnation from its first bundle in every language."""
        self.log_step("end the streams and read every output")
        for publisher in self.publishers.values():
            publisher.end_stream()
        for channel, incarnation in self.list_incarnations():
            for language in self.record.get_languages(channel):
                self.start_viewer(WatchRequest(channel, language, Cursor(incarnation, 0), True))
        await self.wait_for_clients()

    async def wait_for_clients(self) -> None:
        await self.wait_until_empty("end of stream", lambda: [
            each.client.name for each in [*self.publishers.values(), *self.viewers] if not each.is_finished])

    async def hedge_clients(self, stop_request: asyncio.Event) -> None:
        generator = random.Random(self.seed)
        while not stop_request.is_set():
            self.publishers[generator.choice(self.channels)].start_hedge()
            generator.choice(self.live_viewers).start_hedge()
            await asyncio.sleep(generator.uniform(0, 0.5))

    async def run_with_events(self, round_count: int) -> None:
        """Follows the events during run_steps, and then reads them again."""
        def list_channels_without_end_event() -> list[str]:
            ended = {0, *(event["incarnation"] for event in self.record.followed_events
                          if event["type"] == "channel.ended")}
            return [channel for channel, publisher in self.publishers.items()
                    if publisher.request.resumed_incarnation not in ended]

        endpoints = self.cluster.list_endpoints(self.cluster.admin_ports)
        follower = self.tasks.create_task(read_events(endpoints, self.record.followed_events, True))
        await self.run_steps(round_count)
        await self.wait_until_empty("channel.ended event", list_channels_without_end_event)
        follower.cancel()
        self.record.final_events = []
        async with asyncio.timeout(PROGRESS_TIMEOUT_S):
            await read_events(endpoints, self.record.final_events, False)

    async def start_workload(self) -> None:
        for node in self.cluster.list_nodes():
            node.start_process()
        for channel in self.channels:
            self.start_publisher(channel)
            self.live_viewers += [self.start_viewer(WatchRequest(channel, each)) for each in LANGUAGES]
            self.live_viewers += [self.start_viewer(WatchRequest(channel, each), is_browser=True)
                                  for each in LANGUAGES[:2]]
        await self.wait_for_processed_output()

    async def run_steps(self, round_count: int) -> None:
        await self.start_workload()
        await self.send_invalid_inputs()
        await self.overload_cluster()
        for source in (VIDEO, AUDIO):
            await self.fail_one_processor("pause", source)
            await self.fail_one_processor("kill", source)
            await self.fail_pool(source)
        await self.fail_nodes_without_coordinators()
        for _ in range(round_count):
            steps = [(action, all_mergers) for action in ("pause", "kill", "wipe", "rollback")
                     for all_mergers in (False, True)] + [("outage", False), ("restart", False)]
            for action, all_mergers in self.random.sample(steps, len(steps)):
                if action == "outage":
                    await self.lose_quorum()
                elif action == "restart":
                    await self.restart_cluster()
                else:
                    await self.overlap_faults(action, all_mergers)
        await self.reuse_channel_name()
        await self.read_all_outputs()
