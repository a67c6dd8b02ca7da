"""A loopback cluster of tracksplit processes, a native publisher and a native viewer, for the scripts here.

The clients follow docs/integrating/protocol.md. The caller supplies a network namespace, so ports are fixed.
"""

import asyncio
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import protocol
from protocol import AUDIO, VIDEO, Cursor

START_TIME = time.monotonic()


class SetupError(Exception):
    pass


def get_time():
    return time.monotonic() - START_TIME


def log_message(*values):
    print(f"[{get_time():7.2f}]", *values, flush=True)


async def wait_until(predicate, timeout_s, description=None):
    """Returns False after timeout_s, or raises SetupError if `description` is set."""
    deadline = get_time() + timeout_s
    while not predicate():
        if get_time() > deadline:
            if description:
                raise SetupError(f"timeout_s={timeout_s} expired: {description}")
            return False
        await asyncio.sleep(0.02)
    return True


class Node:
    def __init__(self, name, command, directory, port):
        self.name, self.port = name, port
        self.data_directory = directory / name
        self.log_path = directory / f"{name}.log"
        self.command = [*command, "--name", name, "--data-directory", str(self.data_directory)]
        self.process = None

    def start_process(self):
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *self.command],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            os.killpg(self.process.pid, signal_number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        if self.process:
            self.process.wait()
        self.process = None

    async def drain_process(self):
        self.process.send_signal(signal.SIGTERM)
        await wait_until(lambda: not self.is_running(), 60, f"{self.name} exits after SIGTERM")
        self.process = None


class Cluster:
    def __init__(self, program, directory, merger_count=3, config="", coordinator_count=1, edge_count=2):
        self.program, self.directory = str(program), directory
        self.config_path = directory / "config.toml"
        self.config_path.write_text(config)
        self.next_port = 7000
        self.nodes = {}
        ports = [self.allocate_port() for _ in range(coordinator_count)]
        self.coordinator_flags = ["--coordinators", ",".join(f"127.0.0.1:{port}" for port in ports)]
        for port in ports:
            self.add_node(
                "coordinator",
                "coordinator",
                f"--etcd-client-listen=127.0.0.1:{self.allocate_port()}",
                f"--etcd-peer-listen=127.0.0.1:{self.allocate_port()}",
                port=port,
            )
        for _ in range(merger_count):
            self.add_node("merger", "merger")
        for _ in range(2):
            self.add_node("video", "processor", "--pool=video", "--cores=1")
            self.add_node("audio", "processor", "--pool=audio", "--cores=1")
        self.ingest_ports = [self.allocate_port() for _ in range(2)]
        self.edge_ports = [self.allocate_port() for _ in range(edge_count)]
        for port in self.ingest_ports:
            self.add_node("ingest", "ingest", f"--client-listen=127.0.0.1:{port}")
        for port in self.edge_ports:
            self.add_node("edge", "edge", f"--client-listen=127.0.0.1:{port}")

    def allocate_port(self):
        self.next_port += 1
        return self.next_port

    def add_node(self, group, role, *flags, port=None):
        name = f"{group}-{len(self.list_nodes(group))}"
        port = port or self.allocate_port()
        self.nodes[name] = Node(
            name,
            [
                self.program,
                role,
                "--config",
                str(self.config_path),
                "--listen",
                f"127.0.0.1:{port}",
                *self.coordinator_flags,
                *flags,
            ],
            self.directory,
            port,
        )
        return self.nodes[name]

    def list_nodes(self, group):
        return [node for name, node in self.nodes.items() if name.startswith(group + "-")]

    async def start_nodes(self):
        for node in self.nodes.values():
            node.start_process()
        expected_count = len(self.nodes) - len(self.list_nodes("coordinator"))
        deadline = get_time() + 40
        while list((await self.get_node_states()).values()).count("up") < expected_count:
            if get_time() > deadline:
                raise SetupError(f"fewer than expected_count={expected_count} nodes are up")
            await asyncio.sleep(0.3)
        await asyncio.sleep(1)

    def stop_nodes(self):
        for node in self.nodes.values():
            node.kill_process()

    async def run_command(self, *arguments):
        return await asyncio.to_thread(
            lambda: subprocess.run(
                [self.program, *arguments, *self.coordinator_flags], capture_output=True, text=True
            )
        )

    async def query_json(self, *arguments):
        deadline = get_time() + 40
        while (result := await self.run_command(*arguments, "--json")).returncode != 0:
            if get_time() > deadline:
                raise SetupError(f"arguments={arguments} failed: {result.stderr}")
            await asyncio.sleep(0.2)
        return json.loads(result.stdout)

    async def get_node_states(self):
        return {node["name"]: node["state"] for node in (await self.query_json("node", "list"))["nodes"]}

    async def list_channels(self):
        return (await self.query_json("channel", "list"))["channels"]

    async def get_replicas(self, incarnation):
        """Returns the mergers of `incarnation`, the preferred leader first."""
        entry = next(each for each in await self.list_channels() if each["incarnation"] == incarnation)
        return [self.nodes[name] for name in entry["replicas"] if name in self.nodes]


async def read_message(reader, timeout_s):
    async with asyncio.timeout(timeout_s):
        header = await reader.readexactly(8)
        size, _, message_type = protocol.FRAME_HEADER.unpack(header)
        body = await reader.readexactly(size)
    return None if message_type == 16 else protocol.decode_message(header + body)


CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError, TimeoutError)


class Publisher:
    """Captures 30 frames and 50 audio packets per second, and resumes or continues as the protocol says."""

    def __init__(
        self, cluster, channel, playout_delay_s=0, gop_frame_count=30, frame_size=200, video_kbps=300
    ):
        self.ports, self.channel = cluster.ingest_ports, channel
        self.playout_delay_us = int(playout_delay_s * 1e6)
        self.gop_frame_count, self.frame_size, self.video_kbps = gop_frame_count, frame_size, video_kbps
        self.session_id = random.getrandbits(63) + 1
        self.attempt = self.incarnation = self.lost_incarnation = self.timestamp_offset_us = 0
        self.first_sequences = [0, 0]
        self.next_sequences = [0, 0]
        self.next_timestamps_us = [0, 0]
        self.frame_index = 0
        self.pending_units = []
        self.sent_count = 0
        self.incarnations = []
        self.capture_times = {}  # By (source, sequence).
        self.acknowledged = {}  # (source, sequence) -> (incarnation, output timestamp_us).
        self.rejected = {}  # (source, sequence) -> reason.
        self.unknown = set()
        self.errors = []
        self.writer = None
        self.is_accepted = self.is_ending = self.is_end_sent = self.is_ended = self.is_paused = False
        self.tasks = []
        self.reconnect_delay_s = 0

    def start_publishing(self):
        self.tasks = [asyncio.create_task(self.capture_units()), asyncio.create_task(self.run_connections())]
        return self

    def abort_publishing(self):
        for task in self.tasks:
            task.cancel()
        if self.writer:
            self.writer.close()

    async def end_stream(self, timeout_s=20):
        self.is_ending = True
        return await wait_until(lambda: self.is_ended, timeout_s)

    def capture_unit(self, source):
        timestamp_us = self.next_timestamps_us[source]
        duration_us = protocol.UNIT_INTERVALS_US[source]
        self.next_timestamps_us[source] += duration_us
        if self.is_paused:
            self.frame_index = 0
            return
        sequence = self.next_sequences[source]
        self.next_sequences[source] += 1
        is_keyframe = source == AUDIO or self.frame_index % self.gop_frame_count == 0
        self.frame_index += source == VIDEO
        payload = bytes([sequence % 4 + 1]) * (self.frame_size if source == VIDEO else 40)
        self.pending_units.append(
            protocol.Unit(
                source,
                int(is_keyframe),
                sequence,
                timestamp_us,
                0,
                duration_us,
                protocol.compute_crc32c(payload),
                payload,
            )
        )
        self.capture_times[source, sequence] = get_time()

    async def capture_units(self):
        """While is_paused is set, source time advances and only heartbeats are sent."""
        await wait_until(lambda: self.is_accepted, 3600)
        start_time = get_time()
        while not self.is_ended:
            while not self.is_ending and min(self.next_timestamps_us) <= (get_time() - start_time) * 1e6:
                self.capture_unit(
                    VIDEO if self.next_timestamps_us[0] <= self.next_timestamps_us[1] else AUDIO
                )
            if self.is_accepted and not self.writer.is_closing():
                while self.sent_count < min(len(self.pending_units), 400):
                    self.writer.write(protocol.encode_message(self.pending_units[self.sent_count]))
                    self.sent_count += 1
                if self.is_ending and not self.is_end_sent and self.sent_count == len(self.pending_units):
                    self.is_end_sent = True
                    self.writer.write(protocol.encode_frame(14, b""))
                if self.is_paused:
                    self.writer.write(protocol.HEARTBEAT_FRAME)
            await asyncio.sleep(0.015)

    def encode_request(self):
        empty = protocol.encode_bytes(b"")
        return protocol.encode_frame(
            10,
            b"".join(
                [
                    protocol.encode_bytes(self.channel.encode()),
                    protocol.encode_bytes(b"synthetic"),
                    b"\0",
                    empty,
                    struct.pack("<qIqIq", 33_333, self.video_kbps, 20_000, 64, self.playout_delay_us),
                    empty,
                    struct.pack(
                        "<QIQQQqQ",
                        self.session_id,
                        self.attempt,
                        self.incarnation,
                        *self.first_sequences,
                        self.timestamp_offset_us if self.lost_incarnation else 0,
                        self.lost_incarnation,
                    ),
                ]
            ),
        )

    def apply_progress(self, progress, rejections):
        rejections.update(progress.rejections)
        remaining_units = []
        for index, unit in enumerate(self.pending_units):
            if unit.sequence >= progress.next_sequences[unit.source]:
                remaining_units.append((index, unit))
                continue
            self.timestamp_offset_us = progress.timestamp_offset_us
            reason = next(
                (
                    each.reason
                    for each in rejections
                    if each.source == unit.source and each.first_sequence <= unit.sequence < each.end_sequence
                ),
                None,
            )
            if reason:
                self.rejected[unit.source, unit.sequence] = reason
            else:
                self.acknowledged[unit.source, unit.sequence] = (
                    self.incarnation,
                    unit.timestamp_us + progress.timestamp_offset_us,
                )
        self.sent_count = sum(index < self.sent_count for index, _ in remaining_units)
        self.pending_units = [unit for _, unit in remaining_units]
        self.is_ended = progress.is_ended

    async def run_connections(self):
        uncertain_units = set()
        while not self.is_ended:
            self.attempt += 1
            rejections = set()
            error = None
            await asyncio.sleep(self.reconnect_delay_s)
            try:
                reader, self.writer = await asyncio.open_connection(
                    "127.0.0.1", self.ports[(self.attempt - 1) % len(self.ports)]
                )
                self.writer.write(self.encode_request())
                while not self.is_ended and error is None:
                    message = await read_message(reader, 2)
                    if isinstance(message, protocol.Error):
                        error = message
                    elif isinstance(message, protocol.Progress):
                        if message.incarnation is not None:
                            self.incarnation, self.lost_incarnation = message.incarnation, 0
                            if self.incarnation not in self.incarnations:
                                self.incarnations.append(self.incarnation)
                            self.sent_count, self.is_accepted, self.is_end_sent = 0, True, False
                        self.apply_progress(message, rejections)
            except CONNECTION_ERRORS:
                pass
            self.is_accepted = False
            uncertain_units.update(
                (unit.source, unit.sequence) for unit in self.pending_units[: self.sent_count]
            )
            self.sent_count = 0
            if self.writer:
                self.writer.close()
            if error:
                self.errors.append((get_time(), error))
                if error.code in (6, 15):
                    self.unknown.update(
                        uncertain_units & {(unit.source, unit.sequence) for unit in self.pending_units}
                    )
                    self.pending_units = [
                        unit
                        for unit in self.pending_units
                        if (unit.source, unit.sequence) not in uncertain_units
                    ]
                    self.first_sequences = [
                        next(
                            (unit.sequence for unit in self.pending_units if unit.source == source),
                            self.next_sequences[source],
                        )
                        for source in (VIDEO, AUDIO)
                    ]
                    self.lost_incarnation, self.incarnation = self.incarnation or self.lost_incarnation, 0
                    continue
                if error.code != 10 and not (error.code == 9 and error.retry_after_us):
                    return
            await asyncio.sleep(0.05)


class Viewer:
    """Watches one language, and resumes at its cursor after a lost connection or `unavailable`."""

    def __init__(self, cluster, channel, cursor=None, is_pinned=False, language="es", ports=None):
        self.ports, self.channel = ports or cluster.edge_ports, channel
        self.cursor, self.is_pinned, self.language = cursor, is_pinned, language
        self.bundles = []  # (receive time, incarnation, Bundle).
        self.incarnations = []
        self.errors = []
        self.final_error = self.writer = self.task = None
        self.is_ended = self.has_salvage = False

    def start_watching(self):
        self.task = asyncio.create_task(self.run_connections())
        return self

    def stop_watching(self):
        self.task.cancel()
        if self.writer:
            self.writer.close()

    def is_finished(self):
        return self.task.done()

    async def run_connections(self):
        attempt = 0
        while not self.is_ended and self.final_error is None:
            try:
                reader, self.writer = await asyncio.open_connection(
                    "127.0.0.1", self.ports[attempt % len(self.ports)]
                )
                self.writer.write(
                    protocol.encode_message(
                        protocol.WatchRequest(self.channel, self.language, self.cursor, self.is_pinned)
                    )
                )
                while not self.is_ended:
                    message = await read_message(reader, 2)
                    if isinstance(message, protocol.Error):
                        self.errors.append((get_time(), message))
                        self.final_error = None if message.code in (10, 11, 17) else message
                        break
                    if isinstance(message, protocol.WatchAccepted):
                        self.cursor = message.cursor
                        if message.cursor.incarnation not in self.incarnations:
                            self.incarnations.append(message.cursor.incarnation)
                    elif isinstance(message, protocol.Bundle):
                        self.bundles.append((get_time(), self.cursor.incarnation, message))
                        self.cursor = Cursor(self.cursor.incarnation, message.bundle_index + 1)
                    self.has_salvage |= isinstance(message, protocol.SalvageAvailable)
                    self.is_ended = isinstance(message, protocol.EndOfStream)
            except CONNECTION_ERRORS:
                pass
            if self.writer:
                self.writer.close()
            attempt += 1
            await asyncio.sleep(0.05)

    def list_units(self):
        """Returns (receive time, incarnation, Unit) of each unit that is not decode-only."""
        return [
            (receive_time, incarnation, output.unit)
            for receive_time, incarnation, bundle in self.bundles
            for output in (*bundle.video_frames[-1:], *bundle.audio_packets)
        ]

    def collect_unit_keys(self):
        return {(unit.source, unit.sequence) for _, _, unit in self.list_units()}

    def compute_max_gap(self):
        times = [receive_time for receive_time, _, _ in self.bundles]
        return max((second - first for first, second in zip(times, times[1:])), default=0)


async def read_incarnation(cluster, channel, incarnation, first_bundle=0, timeout_s=15, language="es"):
    viewer = Viewer(cluster, channel, Cursor(incarnation, first_bundle), True, language).start_watching()
    await wait_until(viewer.is_finished, timeout_s)
    viewer.stop_watching()
    return viewer


def run_script(run_scenario, **cluster_options):
    """`run_scenario(cluster, is_control)` returns (is_correct, last output line)."""
    if len(sys.argv) < 2:
        print(f"usage: {sys.argv[0]} PATH_TO_TRACKSPLIT [--control]")
        sys.exit(2)
    directory = Path(tempfile.mkdtemp(prefix="tracksplit-"))
    cluster = Cluster(Path(sys.argv[1]).resolve(), directory, **cluster_options)

    async def run_cluster():
        await cluster.start_nodes()
        return await run_scenario(cluster, "--control" in sys.argv)

    try:
        is_correct, summary = asyncio.run(run_cluster())
        status = 0 if is_correct else 1
    except Exception as error:
        traceback.print_exc()
        status, summary = 2, f"set-up failed: {error!r}"
    finally:
        cluster.stop_nodes()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(directory, ignore_errors=True)
    print(summary)
    sys.exit(status)
