"""If the video stops just before a lost quorum, the successor holds the audio back for 3 s.

Usage: video_stop_at_lost_quorum_stalls_audio.py PROGRAM [--control]. With --control, the video stops 2 s
before the mergers fail.
"""

import asyncio

from reproduction import run_reproduction, wait_until


async def run_scenario(fixture):
    cluster = fixture.cluster
    publisher = fixture.start_publisher("show")
    await wait_until(lambda: publisher.settled[0] > 30, 20, "the channel is live")
    viewer = fixture.start_viewer("show")
    await wait_until(lambda: len(fixture.list_events(viewer, "bundle")) > 60, 20, "output")
    entry = await fixture.get_channel_entry("show")

    publisher.is_source_muted = [True, False]
    await asyncio.sleep(2 if fixture.is_control else 0.07)
    first_index = len(fixture.list_events(viewer, "bundle")) - 1
    await asyncio.gather(*(cluster.find_node(name).kill_process() for name in entry["replicas"][:2]))
    await wait_until(lambda: publisher.incarnation > entry["incarnation"], 10, "a successor")
    await asyncio.sleep(6)
    times = [event[0] for event in fixture.list_events(viewer, "bundle")[first_index:]]
    gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    return gap_s <= 2, f"expected: the audio continues within 2 s; actual: {gap_s=:.2f}"


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=2, edge=2))
