"""After a lost quorum during a short video pause, valid frames are rejected until the next keyframe.

The publisher pauses its video for about 5 s while its audio continues, and two of the channel's mergers are
killed in that pause. With --control only one is killed. With --no-pause two are killed without a pause.
"""

import asyncio
import sys

from clients import Settings
from reproduction import SMALL_COUNTS, run_reproduction, wait_until


async def run_scenario(fixture):
    publisher = fixture.start_publisher("show", Settings(keyframe_interval_s=10))
    await wait_until(lambda: publisher.capture_task, 20, "the channel is accepted")
    replicas = (await fixture.get_channel_entry("show"))["replicas"]
    await wait_until(lambda: publisher.captured[0] >= 60, 20, "60 frames are captured")
    publisher.is_source_muted[0] = "--no-pause" not in sys.argv
    await asyncio.sleep(0.5)
    killed_names = replicas[: 1 if fixture.is_control else 2]
    await asyncio.gather(*(fixture.cluster.find_node(name).kill_process() for name in killed_names))
    await asyncio.sleep(5)
    publisher.is_source_muted[0] = False
    await asyncio.sleep(5)
    rejected = {
        (reason, sequence)
        for event in fixture.list_events(publisher, "rejected")
        for _, reason, first, end in event[4]
        for sequence in range(first, end)
    }
    return (
        not rejected,
        (
            f"expected: no rejected frame; actual: rejected_count={len(rejected)} "
            f"reasons={ {each[0] for each in rejected} } incarnation={publisher.incarnation}"
        ),
    )


run_reproduction(run_scenario, counts={**SMALL_COUNTS, "merger": 5})
