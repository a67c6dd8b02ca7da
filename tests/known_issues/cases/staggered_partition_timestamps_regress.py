"""Viewers' timestamps go back if a waiting backup's ingest is cut off 0.7 s after two mergers.

Usage: staggered_partition_timestamps_regress.py PROGRAM [--control]. --control cuts them off at once.
"""

import asyncio

from clients import Publisher, Settings, Viewer
from reproduction import run_reproduction, wait_until

INGEST_LAG_S = 0.7
PARTITION_DURATION_S = 5
SETTINGS = Settings()


class SingleServerClient:
    """Has the address of one server, and follows no redirect."""

    redirect = property(lambda self: "", lambda self, address: None)

    def start_hedge(self, redirect=""):
        pass


class SingleServerPublisher(SingleServerClient, Publisher):
    pass


class SingleServerViewer(SingleServerClient, Viewer):
    pass


def set_partition(cluster, minority, ignored=()):
    majority = [node for node in cluster.nodes if node not in minority and node not in ignored]
    pairs = [(first, second) for first in minority for second in majority]
    cluster.set_drop_rules("partition", pairs + [pair[::-1] for pair in pairs])


async def run_scenario(fixture):
    cluster = fixture.cluster
    ingests, edges = cluster.list_addresses("ingest"), cluster.list_addresses("edge")
    record = fixture.get_record("show")
    primary = fixture.start_client(SingleServerPublisher(record, ingests[:1], SETTINGS))
    await wait_until(lambda: primary.settled[0] > 30, 20, "the channel is live")
    backup = fixture.start_client(SingleServerPublisher(record, ingests[1:], SETTINGS, is_backup=True))
    await wait_until(lambda: fixture.list_events(backup, "waiting"), 10, "the backup waits")
    viewer = fixture.start_client(SingleServerViewer(record, edges[1:], "live", "es"))
    await wait_until(lambda: len(fixture.list_events(viewer, "bundle")) > 120, 20, "output")
    entry = await fixture.get_channel_entry("show")

    follower = next(name for name in entry["replicas"] if name != entry["leader"])
    names = [entry["leader"], follower, "edge-1", "video-1", "audio-1"]
    minority, ingest = [cluster.find_node(name) for name in names], cluster.find_node("ingest-1")
    if not fixture.is_control:
        set_partition(cluster, minority, ignored=[ingest])
        await asyncio.sleep(INGEST_LAG_S)
    set_partition(cluster, [*minority, ingest])
    await asyncio.sleep(PARTITION_DURATION_S)
    set_partition(cluster, [])
    await wait_until(
        lambda: primary.incarnation == viewer.cursor[0] != entry["incarnation"], 15, "the successor's output"
    )
    await asyncio.sleep(1)

    timestamps_us = [frame[2] for *_, frame in fixture.list_frames(viewer)]
    min_step_s = min(later - earlier for earlier, later in zip(timestamps_us, timestamps_us[1:])) / 1e6
    return min_step_s > 0, f"expected: increasing timestamps; actual: {min_step_s=:.3f}"


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=2, edge=2))
