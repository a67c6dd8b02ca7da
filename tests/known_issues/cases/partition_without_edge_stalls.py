"""All viewers stall for as long as a partition holds the publisher's ingest and two mergers, but no edge.

Usage: partition_without_edge_stalls.py PROGRAM [--control]. --control leaves the ingest with the majority.
"""

import asyncio

from reproduction import run_reproduction, wait_until

PARTITION_DURATION_S = 15


async def run_scenario(fixture):
    cluster = fixture.cluster
    publisher = fixture.start_publisher("show")
    publisher.can_hedge = True
    await wait_until(lambda: publisher.settled[0] > 30, 20, "the channel is live")
    viewer = fixture.start_viewer("show")
    viewer.can_hedge = True
    await wait_until(lambda: len(fixture.list_events(viewer, "bundle")) > 90, 20, "output")
    entry = await fixture.get_channel_entry("show")
    follower = next(name for name in entry["replicas"] if name != entry["leader"])
    minority = [cluster.find_node(name) for name in (entry["leader"], follower, "video-1", "audio-1")]
    if not fixture.is_control:
        ingest_index = cluster.list_addresses("ingest").index(publisher.connection.address)
        minority.append(cluster.list_nodes("ingest")[ingest_index])

    # The publisher reaches both ingests throughout.
    pairs = [(first, second) for first in minority for second in cluster.nodes if second not in minority]
    cluster.set_drop_rules("partition", pairs + [pair[::-1] for pair in pairs])
    await asyncio.sleep(PARTITION_DURATION_S)
    cluster.set_drop_rules("partition", [])
    await asyncio.sleep(4)
    publisher.end_stream()
    await wait_until(lambda: viewer.outcome, 15, "the viewer's end")

    times = [frame[0] for frame in fixture.list_frames(viewer)]
    max_gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    switch_count = len(fixture.list_events(publisher, "switch"))
    return max_gap_s < 3, f"expected: no gap of 3 s; actual: {max_gap_s=:.2f}, publisher's {switch_count=}"


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=2, edge=2))
