"""A partition of 4 s between all three mergers must not cost a live viewer any frame.

No node fails, and every other link works. No successor can start before the partition ends, and then the
first incarnation has its quorum again. With --control no packet is dropped.
"""

import asyncio
import itertools
import time

from reproduction import run_reproduction, wait_until

PARTITION_S = 4


async def run_scenario(fixture):
    cluster = fixture.cluster
    publisher = fixture.start_publisher("show")
    await wait_until(lambda: publisher.capture_task, 20, "the channel is accepted")
    viewer = fixture.start_viewer("show")
    await asyncio.sleep(4)
    fault_time = time.monotonic()
    if not fixture.is_control:
        cluster.set_drop_rules("links", list(itertools.permutations(cluster.list_nodes("merger"), 2)))
    await asyncio.sleep(PARTITION_S)
    cluster.set_drop_rules("links", [])
    await asyncio.sleep(10)
    frames = fixture.list_frames(viewer)
    times = [each[0] for each in frames if each[0] > fault_time - 1] + [time.monotonic()]
    gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    sequences = {each[3][1] for each in frames}
    missing = sorted(set(range(min(sequences), max(sequences))) - sequences)
    missing_count = len(missing)
    print(f"first and last missing frame: {missing[:1] + missing[-1:]}")
    incarnations = sorted({each[2] for each in frames})
    print([event[3:8] for event in fixture.list_events(publisher, "settled") if event[7] == "unknown"])
    return (
        missing_count == 0 and len(incarnations) == 1,
        (
            "expected: one incarnation and no missing frame; "
            f"actual: {incarnations=} {missing_count=} {gap_s=:.1f}"
        ),
    )


run_reproduction(run_scenario)
