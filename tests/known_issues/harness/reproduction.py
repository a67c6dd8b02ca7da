"""Shared set-up of the scripts that each show one bug: SCRIPT PATH_TO_TRACKSPLIT [--control]."""

import asyncio
import os
import shutil
import sys
import tempfile
import time
import traceback
from pathlib import Path

from clients import Publisher, Record, Settings, Viewer
from nodes import Cluster, run_command
from wire import AUDIO

SMALL_COUNTS = dict(merger=3, video=2, audio=2, ingest=2, edge=2)


async def wait_until(condition, timeout_s, description=None):
    """Returns whether `condition` became true. With a `description`, a timeout is a set-up failure."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            if description:
                raise TimeoutError(f"timeout_s={timeout_s} expired before: {description}")
            return False
        await asyncio.sleep(0.005)
    return True


class Fixture:
    def __init__(self, cluster, is_control):
        self.cluster, self.is_control = cluster, is_control
        self.records, self.tasks = {}, []

    def get_record(self, channel):
        if channel not in self.records:
            self.records[channel] = Record(self.cluster.directory, channel)
        return self.records[channel]

    def start_client(self, client):
        self.tasks.append(asyncio.create_task(client.run_until_finished()))
        return client

    def start_publisher(self, channel, settings=Settings(), addresses=None, **options):
        addresses = addresses or self.cluster.list_addresses("ingest")
        return self.start_client(Publisher(self.get_record(channel), addresses, settings, **options))

    def start_viewer(self, channel, language="es", kind="live", addresses=None, **options):
        addresses = addresses or self.cluster.list_addresses("edge")
        return self.start_client(Viewer(self.get_record(channel), addresses, kind, language, **options))

    async def run_command(self, *arguments):
        return await run_command(self.cluster.program, *arguments)

    async def get_channel_entry(self, channel):
        entries = (await self.cluster.query_json("channel", "list"))["channels"]
        return max(
            (each for each in entries if each["name"] == channel), key=lambda each: each["incarnation"]
        )

    def list_events(self, client, kind):
        return [event for event in client.record.events if event[1:3] == (kind, client.name)]

    async def count_missing_packets(self, publisher, viewer):
        """Returns how many of the packets that are settled by now the viewer skips."""
        def list_sequences():
            contents = {event[3]: event[4] for event in viewer.record.events if event[1] == "content"}
            bundles = self.list_events(viewer, "bundle")
            return {packet[1] for event in bundles for packet in contents[event[3]][0]}

        settled_end = publisher.settled[AUDIO]
        await wait_until(lambda: max(list_sequences()) >= settled_end, 20, "the viewer has a later packet")
        sequences = list_sequences()
        return len(set(range(min(sequences), settled_end)) - sequences)

    def list_frames(self, viewer):
        """Returns (arrival time, capture time, incarnation, frame) of each frame that the viewer received."""
        events = viewer.record.events
        contents = {event[3]: event[4] for event in events if event[1] == "content"}
        capture_times = {
            (event[6], event[4]): event[0] for event in events if event[1] == "unit" and event[3] == 0
        }
        return [
            (event[0], capture_times[frame[3], frame[1]], event[3][0], frame)
            for event in self.list_events(viewer, "bundle")
            for frame in contents[event[3]][2][-1:]
        ]


def run_reproduction(
    run_scenario, config="[storage]\nsegment_size_mib = 4\n", counts=SMALL_COUNTS, **cluster_options
):
    """`run_scenario(fixture)` returns (is_correct, a line with the expected and the actual result)."""

    async def run_in_cluster(directory):
        cluster = Cluster(sys.argv[1], directory, config, counts, **{"uses_shim": False, **cluster_options})
        try:
            await cluster.start_nodes()
            return await asyncio.wait_for(run_scenario(Fixture(cluster, "--control" in sys.argv[2:])), 170)
        finally:
            cluster.stop_nodes()

    directory = Path(tempfile.mkdtemp(prefix="tracksplit-"))
    try:
        is_correct, summary = asyncio.run(run_in_cluster(directory))
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a working set-up; actual: {error!r}")
        sys.exit(2)
    finally:
        (
            print(f"logs: {directory}", file=sys.stderr)
            if os.environ.get("KEEP_LOGS")
            else shutil.rmtree(directory)
        )
    print(summary)
    sys.exit(0 if is_correct else 1)
