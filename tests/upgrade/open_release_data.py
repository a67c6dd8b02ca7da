"""Starts this program on the data directories that a release has left, and checks that nothing is lost.

Usage: PYTHONPATH=tests/audit /usr/bin/python3 open_release_data.py PROGRAM ARCHIVE
"""

import asyncio
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from clients import Viewer, make_unit
from protocol import (AUDIO, DECODE_ONLY, FALLBACK, UNIT_INTERVALS_US, VIDEO, PublishRequest,
                      compute_crc32c)
from stored_cluster import (StoredCluster, count_acknowledged_units, list_bundles, list_digests,
                            open_cluster, wait_until)


def summarize_channels(channel_list: dict[str, Any]) -> dict[str, Any]:
    return {"channels": sorted((entry["incarnation"], entry["name"], entry["languages"])
                               for entry in channel_list["channels"]),
            **{key: channel_list.get(key, []) for key in ("stopped_channels", "revoked_ids")}}


async def check_directory(cluster: StoredCluster, expected: dict[str, Any]) -> None:
    actual = summarize_channels(await cluster.run_command("channel", "list"))
    assert actual == summarize_channels(expected["channel_list"]), (actual, expected["channel_list"])


def check_units(viewer: Viewer, acknowledged_counts: list[int]) -> None:
    """Every acknowledged unit is there once and in order, either processed or raw and marked."""
    bundles = list_bundles(viewer)
    for source, outputs in ((VIDEO, [output for bundle in bundles for output in bundle.video_frames]),
                            (AUDIO, [output for bundle in bundles for output in bundle.audio_packets])):
        units = [output.unit for output in outputs if not output.unit.flags & DECODE_ONLY]
        sequences = [unit.sequence for unit in units]
        count = acknowledged_counts[source]
        assert sequences[:count] == list(range(count)) and sequences == sorted(set(sequences)), (
            viewer.request, source, count, sequences)
        for unit in units:
            sent = make_unit(viewer.request.channel, 0, source, unit.sequence)
            assert (unit.timestamp_us == sent.timestamp_us and unit.checksum == compute_crc32c(unit.payload)
                    and len(unit.payload) == len(sent.payload)
                    and (unit.payload == sent.payload) == bool(unit.flags & FALLBACK)), (viewer.request, unit)


async def resume_channel(cluster: StoredCluster, expected: dict[str, Any]) -> None:
    """The encoder has survived the upgrade, and continues its session."""
    publisher = cluster.create_publisher("resumed")
    publisher.request = PublishRequest(**{key: value for key, value in expected["requests"]["resumed"].items()
                                          if key in PublishRequest._fields})
    publisher.request = publisher.request._replace(attempt=publisher.request.attempt + 1000)
    frame_count = expected["acknowledged_counts"]["resumed"][VIDEO]
    cluster.start_client(publisher)
    publisher.start_time = time.monotonic() - frame_count * UNIT_INTERVALS_US[VIDEO] / 1e6
    await wait_until(lambda: publisher.is_finished
                     or count_acknowledged_units(publisher)[VIDEO] > frame_count + 30)
    assert not publisher.is_finished, publisher.client.events[-1]
    publisher.end_stream()
    await wait_until(lambda: publisher.is_finished)


async def check_cluster(cluster: StoredCluster, expected: dict[str, Any]) -> None:
    # No other node runs yet that could restore what the coordinators fail to read.
    cluster.start_nodes("coordinator")
    await check_directory(cluster, expected)

    cluster.start_nodes("merger", "processor", "ingest", "edge")
    await resume_channel(cluster, expected)
    await cluster.run_command("channel", "end", "abandoned")
    for channel, incarnation, language, digests in expected["outputs"]:
        viewer = cluster.start_viewer(channel, incarnation, language)
        await wait_until(lambda: viewer.is_finished)
        actual = list_digests(viewer)
        if channel in expected["acknowledged_counts"]:
            check_units(viewer, expected["acknowledged_counts"][channel])
            del actual[len(digests):]
        assert actual == digests, f"other bundles than before: {channel=} {incarnation=} {actual=} {digests=}"
        print(f"{channel=} {incarnation=} {language=} bundle_count={len(list_bundles(viewer))}")

    publisher = cluster.create_publisher("new")
    cluster.start_client(publisher)
    await wait_until(lambda: count_acknowledged_units(publisher)[VIDEO] > 0)
    assert publisher.request.resumed_incarnation > max(
        entry["incarnation"] for entry in expected["channel_list"]["channels"])


async def main(program: Path, archive: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.check_call(["tar", "--extract", "--no-same-owner", "--file", archive, "-C", directory])
        async with open_cluster(program, Path(directory)) as cluster:
            await check_cluster(cluster, json.loads(Path(directory, "expected.json").read_text()))


if __name__ == "__main__":
    asyncio.run(main(*map(Path, sys.argv[1:])))
