"""An edge that reaches only one of a channel's mergers keeps viewers that do not hedge for over 3 s.

Two of the channel's mergers, its ingest, the second edge and the active coordinator are beyond the partition,
and the broadcast goes on there. The viewers reach both edges. One of them joins during the partition.

Usage: minority_edge_holds_plain_viewers.py PROGRAM [--control]. With --control, the viewers hedge.
"""

import asyncio

from clients import Viewer
from reproduction import run_reproduction, wait_until

PARTITION_DURATION_S = 15


def start_viewer_at_edge(fixture, edge_index, can_hedge):
    addresses = fixture.cluster.list_addresses("edge")
    viewer = Viewer(fixture.get_record("show"), addresses, "live", "es")
    # A redirect_count of 4 declines the steering of the first request.
    viewer.can_hedge, viewer.redirect, viewer.redirect_count = can_hedge, addresses[edge_index], 4
    return fixture.start_client(viewer)


def get_max_gap_s(fixture, viewer):
    times = [frame[0] for frame in fixture.list_frames(viewer)]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def find_active_coordinator(cluster):
    activations = [
        (line, node.index)
        for node in cluster.list_nodes("coordinator")
        for line in (cluster.directory / f"{node.name}.log").read_text().splitlines()
        if "elected as the active coordinator" in line
    ]
    return cluster.list_nodes("coordinator")[max(activations)[1]]


async def run_scenario(fixture):
    cluster = fixture.cluster
    publisher = fixture.start_publisher("show")
    await wait_until(lambda: publisher.settled[0] > 30, 20, "the channel is live")
    viewer = start_viewer_at_edge(fixture, 0, fixture.is_control)
    reference_viewer = start_viewer_at_edge(fixture, 1, False)
    await wait_until(lambda: len(fixture.list_events(viewer, "bundle")) > 90, 20, "output")
    entry = await fixture.get_channel_entry("show")
    follower = next(name for name in entry["replicas"] if name != entry["leader"])
    ingest_index = cluster.list_addresses("ingest").index(publisher.connection.address)
    names = (entry["leader"], follower, f"ingest-{ingest_index}", "edge-1", "video-1", "audio-1")
    minority = [cluster.find_node(name) for name in names] + [find_active_coordinator(cluster)]

    pairs = [(first, second) for first in minority for second in cluster.nodes if second not in minority]
    cluster.set_drop_rules("partition", pairs + [pair[::-1] for pair in pairs])
    await asyncio.sleep(5)
    new_viewer = start_viewer_at_edge(fixture, 0, fixture.is_control)
    await asyncio.sleep(PARTITION_DURATION_S - 5)
    cluster.set_drop_rules("partition", [])
    await asyncio.sleep(4)
    publisher.end_stream()
    await wait_until(lambda: viewer.outcome and reference_viewer.outcome, 15, "the viewers' end")

    gap_s, new_viewer_gap_s, other_edge_gap_s = (
        get_max_gap_s(fixture, each) for each in (viewer, new_viewer, reference_viewer)
    )
    if max(gap_s, new_viewer_gap_s) >= PARTITION_DURATION_S / 2:
        raise RuntimeError(f"a viewer was not redirected: {gap_s=:.2f} {new_viewer_gap_s=:.2f}")
    return max(gap_s, new_viewer_gap_s) < 3, (
        f"expected: no gap of 3 s; actual: {gap_s=:.2f} {new_viewer_gap_s=:.2f} {other_edge_gap_s=:.2f}"
    )


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=2, edge=2))
