"""A cluster whose addresses and flags suit every release, so that one release can start on another's data."""

import asyncio
import hashlib
import json
import subprocess
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

from clients import Publisher, Viewer
from cluster import Node
from connections import Endpoint
from protocol import Bundle, Cursor, Error, Progress, WatchRequest
from record import Client

# Below the ephemeral ports, which other programs may get.
FIRST_PORT = 17400
INGEST = Endpoint(FIRST_PORT + 90, None)
EDGE = Endpoint(FIRST_PORT + 91, None)
COORDINATORS = "--coordinators=" + ",".join(f"127.0.0.1:{FIRST_PORT + index}" for index in range(3))
CONFIG = "[cluster]\nretention_s = 1200\n[storage]\nsegment_size_mib = 1\n"
# Only a hang reaches it.
TIMEOUT_S = 240


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


def count_acknowledged_units(publisher: Publisher) -> tuple[int, ...]:
    return max((event.message.next_sequences for event in publisher.client.events
                if isinstance(event.message, Progress)), default=(0, 0))


def list_bundles(viewer: Viewer) -> list[Bundle]:
    messages = [event.message for event in viewer.client.events]
    assert not (viewer.is_finished and isinstance(messages[-1], Error)), (viewer.request, messages[-1])
    return [message for message in messages if isinstance(message, Bundle)]


def list_digests(viewer: Viewer) -> list[str]:
    return [hashlib.sha256(repr(bundle).encode()).hexdigest()[:12] for bundle in list_bundles(viewer)]


class StoredCluster:
    def __init__(self, program: Path, directory: Path, tasks: asyncio.TaskGroup) -> None:
        self.program, self.directory, self.tasks = program, directory, tasks
        self.client_tasks: list[asyncio.Task[None]] = []
        self.nodes: dict[str, Node] = {}
        (directory / "config.toml").write_text(CONFIG)
        for index in range(3):
            self.add_node("coordinator", index, f"--etcd-client-listen=127.0.0.1:{FIRST_PORT + 70 + index}",
                          f"--etcd-peer-listen=127.0.0.1:{FIRST_PORT + 80 + index}")
        for index in range(5):
            self.add_node("merger", index)
        for index in range(4):
            self.add_node("processor", index, f"--pool={('video', 'audio')[index % 2]}", "--cores=1")
        self.add_node("ingest", 0, f"--client-listen=127.0.0.1:{INGEST.port}")
        self.add_node("edge", 0, f"--client-listen=127.0.0.1:{EDGE.port}")

    def add_node(self, role: str, index: int, *flags: str) -> None:
        self.nodes[f"{role}-{index}"] = Node(f"{role}-{index}", [
            str(self.program), role, f"--zone=zone-{index}", f"--config={self.directory / 'config.toml'}",
            f"--listen=127.0.0.1:{FIRST_PORT + len(self.nodes)}", COORDINATORS, *flags], self.directory)

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for name, node in self.nodes.items() if name.startswith(roles)]

    def start_nodes(self, *roles: str) -> None:
        for node in self.list_nodes(*roles):
            node.start_process()

    async def run_command(self, *arguments: str) -> Any:
        """Repeats an operator's command until a coordinator has answered it."""
        while (result := await asyncio.to_thread(lambda: subprocess.run(
                [self.program, *arguments, COORDINATORS, "--json"], capture_output=True))).returncode != 0:
            print(f"{arguments}: {(result.stderr or result.stdout)[:300]!r}")
            await asyncio.sleep(0.2)
        return json.loads(result.stdout)

    def create_publisher(self, channel: str, session_index: int = 0) -> Publisher:
        return Publisher(Client(f"{channel}/{session_index}", channel), [INGEST], 1, session_index)

    def start_client(self, client: Publisher | Viewer) -> None:
        self.client_tasks.append(self.tasks.create_task(client.run_until_finished()))

    def start_viewer(self, channel: str, incarnation: int, language: str, is_pinned: bool = True) -> Viewer:
        request = WatchRequest(channel, language, Cursor(incarnation, 0), is_pinned)
        viewer = Viewer(Client(f"{channel}/{language}", channel), [EDGE], 1, request, [], self.tasks)
        self.start_client(viewer)
        return viewer

    async def check_processes(self) -> None:
        while True:
            for node in self.nodes.values():
                assert not node.process or node.process.poll() is None, f"{node.name} has exited"
            await asyncio.sleep(0.1)


@asynccontextmanager
async def open_cluster(program: Path, directory: Path) -> AsyncIterator[StoredCluster]:
    """Kills the nodes at the end, and prints their logs after a failure."""
    tasks = asyncio.TaskGroup()
    cluster = StoredCluster(program.resolve(), directory, tasks)
    try:
        async with asyncio.timeout(TIMEOUT_S), tasks:
            monitor = tasks.create_task(cluster.check_processes())
            yield cluster
            for task in (monitor, *cluster.client_tasks):
                task.cancel()
    except Exception:
        for path in sorted(directory.glob("*.log")):
            print(f"== {path.name}", *path.read_text().splitlines()[-25:], sep="\n")
        raise
    finally:
        await asyncio.gather(*(node.kill_process() for node in cluster.nodes.values()))
