"""A merger must drain promptly although two of three video processors came up behind a firewall.

No merger has ever reached the two; the third has ample capacity. With --control no packet is dropped.
"""

import asyncio
import signal
import time

from reproduction import SMALL_COUNTS, run_reproduction, wait_until


async def run_scenario(fixture):
    cluster = fixture.cluster
    processors = cluster.list_nodes("video")[1:]
    for processor in processors:
        await processor.kill_process()
    await asyncio.sleep(3)
    if not fixture.is_control:
        cluster.set_drop_rules(
            "links",
            [(merger, processor) for merger in cluster.list_nodes("merger") for processor in processors],
        )
    for processor in processors:
        processor.start_process()
    await asyncio.sleep(3)
    viewers = []
    for index in range(4):
        publisher = fixture.start_publisher(f"live-{index}")
        await wait_until(lambda: publisher.capture_task, 20, "a channel is accepted")
        viewers.append(fixture.start_viewer(f"live-{index}"))
    await asyncio.sleep(5)
    leader = cluster.find_node((await fixture.get_channel_entry("live-0"))["replicas"][0])
    leader.is_exit_expected, fault_time = True, time.monotonic()
    leader.process.send_signal(signal.SIGTERM)
    await wait_until(lambda: leader.process.poll() is not None, 30)
    drain_s = time.monotonic() - fault_time
    await asyncio.sleep(3)
    gaps_s = []
    for viewer in viewers:
        times = [each[0] for each in fixture.list_frames(viewer) if each[0] > fault_time - 1]
        gaps_s.append(round(max(b - a for a, b in zip(times, [*times[1:], time.monotonic()])), 1))
    return drain_s < 15, f"expected: drain_s < 15; actual: {drain_s=:.1f} {gaps_s=}"


run_reproduction(run_scenario, counts={**SMALL_COUNTS, "merger": 4, "video": 3})
