"""If the active coordinator fails with two mergers, the timestamps of a running publisher jump by two months.

Usage: zone_failure_shifts_timestamps.py PROGRAM [--control]. --control leaves the coordinator running.
"""

import asyncio
import re

from reproduction import run_reproduction, wait_until


def find_active_coordinator(cluster):
    for node in cluster.list_nodes("coordinator"):
        if re.search("elected as the active", (cluster.directory / f"{node.name}.log").read_text()):
            return node
    raise RuntimeError("no coordinator is active")


async def run_scenario(fixture):
    cluster = fixture.cluster
    publisher = fixture.start_publisher("show")
    await wait_until(lambda: publisher.settled[0] > 30, 20, "the channel is live")
    viewer = fixture.start_viewer("show")
    await asyncio.sleep(3)
    entry = await fixture.get_channel_entry("show")
    nodes = [cluster.find_node(name) for name in entry["replicas"][:2]]
    nodes += [] if fixture.is_control else [find_active_coordinator(cluster)]
    await asyncio.gather(*(node.kill_process() for node in nodes))
    await wait_until(lambda: publisher.incarnation > entry["incarnation"], 15, "the successor")
    await asyncio.sleep(3)
    frames = fixture.list_frames(viewer)
    pairs = list(zip(frames, frames[1:]))
    step_s = max(later[3][2] - earlier[3][2] for earlier, later in pairs) / 1e6
    gap_s = max(later[0] - earlier[0] for earlier, later in pairs)
    return step_s < 5, (
        "expected: the session keeps timestamp_offset_us=0; actual: "
        f"timestamp_offset_us={publisher.acknowledged_offset_us} {step_s=:.2f} {gap_s=:.2f}"
    )


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=1, edge=2))
