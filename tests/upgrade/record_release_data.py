"""Lets a release write its data directories, and archives them with what its clients have received.

Usage: PYTHONPATH=tests/audit /usr/bin/python3 record_release_data.py PROGRAM ARCHIVE
"""

import asyncio
import json
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from clients import Publisher, Viewer
from cluster import Node
from protocol import VIDEO, Progress
from stored_cluster import (INGEST, StoredCluster, count_acknowledged_units, list_bundles, list_digests,
                            open_cluster, wait_until)

LANGUAGES = ("es", "ja")
INTERRUPTED_CHANNELS = ("resumed", "abandoned")


async def publish_frames(publisher: Publisher, frame_count: int) -> None:
    end_sequence = publisher.request.first_sequences[VIDEO] + frame_count
    await wait_until(lambda: count_acknowledged_units(publisher)[VIDEO] >= end_sequence)


async def start_channel(cluster: StoredCluster, channel: str, session_index: int = 0) -> Publisher:
    publisher = cluster.create_publisher(channel, session_index)
    cluster.start_client(publisher)
    await publish_frames(publisher, 45)
    return publisher


async def end_channel(publisher: Publisher) -> None:
    publisher.end_stream()
    await wait_until(lambda: publisher.is_finished)


async def list_replicas(cluster: StoredCluster, channel: str) -> list[Node]:
    entries = (await cluster.run_command("channel", "list"))["channels"]
    return [cluster.nodes[name] for entry in entries if entry["name"] == channel
            for name in entry["replicas"]]


async def lose_quorum(cluster: StoredCluster) -> None:
    publisher = await start_channel(cluster, "continued")
    majority = (await list_replicas(cluster, "continued"))[:2]
    await asyncio.gather(*(node.kill_process() for node in majority))
    await publish_frames(publisher, 45)
    for node in majority:
        node.start_process()
    await end_channel(publisher)


async def write_ended_channels(cluster: StoredCluster, version: str) -> None:
    await lose_quorum(cluster)
    await start_channel(cluster, "restarted")
    await end_channel(await start_channel(cluster, "restarted", session_index=1))
    await asyncio.to_thread(subprocess.check_call, [
        cluster.program, "publish", "delayed", f"--ingests=127.0.0.1:{INGEST.port}", "--duration-s=1",
        "--playout-delay-ms=1500", "--video-kbps=50", "--audio-kbps=16"])
    # The first release has neither lasting stops nor revocations.
    if "0.1.0" not in version:
        await start_channel(cluster, "stopped")
        await cluster.run_command("channel", "stop", "stopped")
        await cluster.run_command("token", "revoke", "token-shop")


async def record_cluster(cluster: StoredCluster) -> dict[str, Any]:
    version = subprocess.check_output([cluster.program, "--version"], text=True).strip()
    cluster.start_nodes("")
    while len((await cluster.run_command("node", "list"))["nodes"]) < len(cluster.list_nodes(
            "merger", "processor", "ingest", "edge")):
        await asyncio.sleep(0.2)
    await write_ended_channels(cluster, version)
    publishers = {channel: await start_channel(cluster, channel) for channel in INTERRUPTED_CHANNELS}
    channel_list = await cluster.run_command("channel", "list")
    viewers: dict[tuple[str, int, str], Viewer] = {
        (entry["name"], entry["incarnation"], language):
            cluster.start_viewer(entry["name"], entry["incarnation"], language)
        for entry in channel_list["channels"] if entry["name"] != "stopped" for language in LANGUAGES}
    await wait_until(lambda: all(
        len(list_bundles(viewer)) > 45 if channel in publishers else viewer.is_finished
        for (channel, _, _), viewer in viewers.items()))

    # The logs get a tail without decisions, which one replica lacks. Then every node crashes.
    leader = (await cluster.run_command("channel", "inspect", "resumed"))["leader"]
    follower = next(node for node in await list_replicas(cluster, "resumed") if node.name != leader)
    for node in (follower, *cluster.list_nodes("processor")):
        node.send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.5)
    await asyncio.gather(*(node.kill_process() for node in cluster.nodes.values()))
    assert not any(isinstance(event.message, Progress) and event.message.rejections
                   for publisher in publishers.values() for event in publisher.client.events)
    acknowledged_counts = {channel: count_acknowledged_units(each) for channel, each in publishers.items()}
    for (channel, _, _), viewer in viewers.items():
        if channel in publishers:
            last_frame = [frame for bundle in list_bundles(viewer) for frame in bundle.video_frames][-1]
            assert acknowledged_counts[channel][VIDEO] > last_frame.unit.sequence + 5, "no undecided tail"
    return {"version": version, "channel_list": channel_list, "acknowledged_counts": acknowledged_counts,
            "requests": {channel: each.request._asdict() for channel, each in publishers.items()},
            "outputs": [[*key, list_digests(viewer)] for key, viewer in viewers.items()]}


async def main(program: Path, archive: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        async with open_cluster(program, Path(directory)) as cluster:
            Path(directory, "expected.json").write_text(json.dumps(await record_cluster(cluster)))
        # etcd and the mergers allocate their files in advance.
        subprocess.check_call(["tar", "--create", "--xz", "--hole-detection=raw", "--sort=name", "--owner=0",
                               "--group=0", "--file", archive.resolve(), "--directory", directory,
                               "expected.json", *cluster.nodes])


if __name__ == "__main__":
    asyncio.run(main(*map(Path, sys.argv[1:])))
