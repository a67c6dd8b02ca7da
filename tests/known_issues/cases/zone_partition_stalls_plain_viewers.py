"""When one of three zones is cut off, its edge keeps viewers that do not hedge for over 2 s without
output.

Clients reach all zones. Each of 12 channels has a viewer at the edge of zone-1, which knows the other
edges too. With --control the viewers send Heartbeat before their request, and so get SwitchServer. """

import asyncio
import time

from clients import Viewer
from reproduction import run_reproduction, wait_until


async def run_scenario(fixture):
    cluster = fixture.cluster
    viewers = []
    for index in range(12):
        publisher = fixture.start_publisher(f"live-{index}", addresses=cluster.list_addresses("ingest")[:1])
        await wait_until(lambda: publisher.capture_task, 20, "a channel is accepted")
        viewer = Viewer(publisher.record, cluster.list_addresses("edge"), "live", "es")
        viewer.can_hedge, viewer.redirect = fixture.is_control, cluster.list_addresses("edge")[1]
        viewers.append(fixture.start_client(viewer))
    await asyncio.sleep(4)
    pairs = [(a, b) for a in cluster.nodes for b in cluster.nodes if (a.index % 3 == 1) != (b.index % 3 == 1)]
    cluster.set_drop_rules("zone", pairs)
    fault_time = time.monotonic()
    await asyncio.sleep(10)
    gaps_s = []
    for viewer in viewers:
        times = [each[0] for each in fixture.list_frames(viewer) if each[0] > fault_time - 1] + [
            time.monotonic()
        ]
        gaps_s.append(round(max(later - earlier for earlier, later in zip(times, times[1:])), 1))
    return max(gaps_s) <= 2, f"expected: no gap above 2 s; actual: max_gaps_s={gaps_s}"


run_reproduction(run_scenario, counts=dict(merger=6, video=3, audio=3, ingest=2, edge=3))
