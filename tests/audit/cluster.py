"""Real tracksplit nodes on loopback, and the faults that signals and file copies can inject."""

import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from connections import Endpoint
from credentials import Credentials
from shim import CONNECTED, Shim, list_missing_effects

NODE_DOWN_TIMEOUT_S = 30
VIDEO_PROCESSOR_COUNT = 3
MAX_VIDEO_TRACKS = 5
# Admission keeps the largest processor of a pool free.
CHANNEL_CAPACITY = (VIDEO_PROCESSOR_COUNT - 1) * MAX_VIDEO_TRACKS

# The retention outlasts the run, so that every incarnation can be read in full after the last fault.
CONFIG = """
[duplicates]
min_viewers_per_core = 0
[cluster]
retention_s = 1200
[storage]
segment_size_mib = 1
[work.video]
jitter_ms = 40
[work.translate]
jitter_ms = 10
"""
# For the scenarios that destroy any two disks of a channel, and then read its whole output.
THREE_COPY_CONFIG = CONFIG.replace("[cluster]\n", "[cluster]\npayload_copies = 3\n")


class Node:
    def __init__(self, name: str, command: list[str], directory: Path) -> None:
        self.name = name
        self.data_directory = directory / name
        self.snapshot_directory = directory / f"{name}.snapshot"
        self.log_path = directory / f"{name}.log"
        self.command = [*command, "--name", name, "--data-directory", str(self.data_directory)]
        self.process: subprocess.Popen[bytes] | None = None
        self.shim: Shim | None = None
        self.kill_time = 0.0

    def load_shim(self, can_lose_power: bool = True) -> None:
        peer_port = int(self.command[self.command.index("--listen") + 1].rpartition(":")[2])
        self.shim = Shim(Path(self.command[0]), self.data_directory, peer_port, can_lose_power)
        self.command[:0] = self.shim.command_prefix

    def start_process(self) -> None:
        assert self.process is None, self.name
        with self.log_path.open("ab") as log:
            # setpriv ends the node even if this program is killed.
            self.process = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *self.command], stdout=log,
                                            stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)

    def send_signal(self, signal_number: int) -> None:
        """Signals the process group, which includes a coordinator's etcd member."""
        if self.process and self.process.returncode is None:
            os.killpg(self.process.pid, signal_number)

    async def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        process, self.process = self.process, None
        if process:
            self.kill_time = time.monotonic()
            await asyncio.to_thread(process.wait)

    async def cut_power(self) -> int:
        assert self.shim
        await self.kill_process()
        return await asyncio.to_thread(self.shim.drop_unsynced_changes)

    def set_partition_mode(self, mode: int) -> None:
        assert self.shim and self.process
        self.shim.set_partition_mode(mode)
        # etcd bypasses the shim. Stopped, it is as silent to the other members as if cut off.
        if self.name.startswith("coordinator"):
            self.send_signal(signal.SIGCONT if mode == CONNECTED else signal.SIGSTOP)
            self.process.send_signal(signal.SIGCONT)

    async def take_snapshot(self) -> None:
        self.send_signal(signal.SIGSTOP)
        assert self.process
        await asyncio.to_thread(os.waitid, os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        await asyncio.to_thread(lambda: subprocess.check_call(
            ["cp", "--archive", "--sparse=always", self.data_directory, self.snapshot_directory]))
        self.send_signal(signal.SIGCONT)

    async def erase_data(self) -> None:
        await asyncio.to_thread(shutil.rmtree, self.data_directory)
        if self.shim:
            self.shim.clear_undo_logs()

    async def restore_snapshot(self) -> None:
        await self.erase_data()
        self.snapshot_directory.rename(self.data_directory)


class Cluster:
    def __init__(self, program: Path, directory: Path, merger_count: int, cleanup: ExitStack,
                 config: str, has_credentials: bool) -> None:
        self.program = program
        self.directory = directory
        self.cleanup = cleanup
        self.nodes: dict[str, list[Node]] = {}
        self.config_path = directory / "config.toml"
        self.config_path.write_text(config)
        self.has_three_copies = config.startswith(THREE_COPY_CONFIG)
        self.credentials = Credentials(program, directory) if has_credentials else None
        coordinator_addresses = [self.reserve_address() for _ in range(3)]
        self.coordinator_flags = ["--coordinators", ",".join(coordinator_addresses)]
        self.operator_flags = [*self.coordinator_flags, *self.list_credentials_flags("")]
        self.admin_ports = [self.reserve_port() for _ in coordinator_addresses]
        self.ingest_ports = [self.reserve_port() for _ in range(2)]
        self.edge_ports = [self.reserve_port() for _ in range(2)]
        self.encoder_ports: dict[str, list[int]] = {}
        self.http_ports = [self.reserve_port() for _ in self.edge_ports]
        self.replaced_nodes: list[Node] = []

        for address, port in zip(coordinator_addresses, self.admin_ports):
            self.add_node("coordinator", "coordinator", "--etcd-client-listen", self.reserve_address(),
                          "--etcd-peer-listen", self.reserve_address(), f"--admin-listen=127.0.0.1:{port}",
                          address=address)
        for _ in range(merger_count):
            self.add_node("merger", "merger")
        video_flags = [f"--max-tracks={MAX_VIDEO_TRACKS}"] if config in (CONFIG, THREE_COPY_CONFIG) else []
        for _ in range(VIDEO_PROCESSOR_COUNT):
            self.add_node("video", "processor", "--pool=video", "--cores=1", *video_flags)
            self.add_node("audio", "processor", "--pool=audio", "--cores=1")
        for port in self.ingest_ports:
            self.add_node("ingest", "ingest", f"--client-listen=127.0.0.1:{port}")
        for port, http_port in zip(self.edge_ports, self.http_ports):
            self.add_node("edge", "edge", f"--client-listen=127.0.0.1:{port}",
                          f"--http-listen=127.0.0.1:{http_port}")

    def list_credentials_flags(self, group: str) -> list[str]:
        return [f"--credentials={self.credentials.directory / group}"] if self.credentials else []

    def list_endpoints(self, ports: list[int]) -> list[Endpoint]:
        return [Endpoint(port, self.credentials) for port in ports]

    async def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return await asyncio.to_thread(lambda: subprocess.run(
            [self.program, *arguments, *self.operator_flags], capture_output=True, text=True))

    async def query_json(self, *arguments: str) -> Any:
        """Repeats the command until it succeeds."""
        while (result := await self.run_command(*arguments, "--json")).returncode != 0:
            await asyncio.sleep(0.2)
        return json.loads(result.stdout)

    def add_node(self, group: str, role: str, *flags: str, address: str = "") -> None:
        nodes = self.nodes.setdefault(group, [])
        nodes.append(Node(f"{group}-{len(nodes)}", [
            str(self.program), role, "--zone", f"zone-{len(nodes)}", "--config", str(self.config_path),
            "--listen", address or self.reserve_address(), *self.coordinator_flags,
            *self.list_credentials_flags(group), *flags], self.directory))

    def create_successor(self, group: str, node: Node) -> Node:
        """Replaces `node` with one that has a new name and peer address, and the same client address."""
        self.replaced_nodes.append(node)
        command = node.command[node.command.index(str(self.program)):node.command.index("--name")]
        command[command.index("--listen") + 1] = self.reserve_address()
        successor = Node(f"{group}-r{len(self.replaced_nodes)}", command, self.directory)
        self.nodes[group][self.nodes[group].index(node)] = successor
        return successor

    async def remove_nodes(self, nodes: list[Node]) -> None:
        """Declares them lost, as the cluster does by itself only after ten minutes."""
        for node in nodes:
            # The coordinator refuses until it has noticed the node's failure.
            async with asyncio.timeout(NODE_DOWN_TIMEOUT_S):
                while "is not down" in (await self.run_command("node", "remove", node.name)).stderr:
                    await asyncio.sleep(0.2)

    def enable_media(self) -> None:
        """Adds the RTMP and SRT ports, and loads the fault shim into every node."""
        for node in self.nodes["ingest"]:
            for protocol in ("rtmp", "srt"):
                port = self.reserve_port()
                self.encoder_ports.setdefault(protocol, []).append(port)
                node.command.append(f"--{protocol}-listen=127.0.0.1:{port}")
        # One edge writes each bundle at once, and the other holds several for each write.
        edge = self.nodes["edge"][-1]
        config_path = edge.data_directory.with_suffix(".toml")
        config_path.write_text(CONFIG + "[edge]\nwrite_interval_ms = 70\n")
        edge.command[edge.command.index("--config") + 1] = str(config_path)
        for node in self.list_nodes():
            node.load_shim()

    def reserve_port(self) -> int:
        """The socket stays bound, so that no other program is given the port while its node is down."""
        reservation = self.cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return int(reservation.getsockname()[1])

    def reserve_address(self) -> str:
        return f"127.0.0.1:{self.reserve_port()}"

    def list_nodes(self) -> list[Node]:
        return [node for nodes in self.nodes.values() for node in nodes]

    async def get_replica_sets(self, incarnation: int) -> dict[int, list[Node]]:
        """Returns the mergers of every incarnation, once none of those of `incarnation` is changing."""
        mergers = {node.name: node for node in self.nodes["merger"]}
        while True:
            entries = (await self.query_json("channel", "list"))["channels"]
            for entry in entries:
                if entry["incarnation"] == incarnation and all(entry["replicas"]) and not entry["retiring"]:
                    return {each["incarnation"]: [mergers[name] for name in each["replicas"]
                                                  if name in mergers]
                            for each in entries}
            await asyncio.sleep(0.2)

    def check_fault_effects(self) -> None:
        shims = [node.shim for node in self.list_nodes() + self.replaced_nodes if node.shim]
        if missing_effects := list_missing_effects(shims):
            raise RuntimeError(f"faults had no effect: {missing_effects=}")

    def check_processes(self) -> None:
        for node in self.list_nodes():
            if node.process and node.process.poll() is not None:
                raise RuntimeError(f"node exited: name={node.name} status={node.process.returncode}")
