"""A source whose last unit has a long duration stalls the other source for that whole duration.

A channel of 30 frames/s sends one still picture with duration_us=8000000 and then no frame for 8 s, while its
audio continues. With --audio one audio packet has that duration, and the video continues.
With --control the pause is the same, but the unit has the usual duration.
"""

import asyncio
import sys
import time

from clients import Settings
from reproduction import run_reproduction, wait_until
from wire import AUDIO, KEYFRAME, PUBLISH_UNIT, UNIT, VIDEO, encode_frame, generate_payload

PAUSE_S = 8


async def run_scenario(fixture):
    source = AUDIO if "--audio" in sys.argv else VIDEO
    interval_us = (33_333, 20_000)[source]
    publisher = fixture.start_publisher("show", Settings())
    await wait_until(lambda: publisher.capture_task, 20, "the channel is accepted")
    viewer = fixture.start_viewer("show")
    await asyncio.sleep(3)
    publisher.is_source_muted[source] = True
    sequence = publisher.captured[source]
    publisher.captured[source] += 1
    payload, checksum = generate_payload(1, 100)
    duration_us = interval_us if fixture.is_control else PAUSE_S * 1_000_000
    header = UNIT.pack(
        source,
        KEYFRAME * (source == VIDEO),
        sequence,
        sequence * interval_us,
        0,
        duration_us,
        checksum,
        len(payload),
    )
    publisher.unsettled_units.append((source, sequence, encode_frame(PUBLISH_UNIT, header + payload)))
    await asyncio.sleep(PAUSE_S - 1)
    condition = (await fixture.get_channel_entry("show")).get("condition")
    await asyncio.sleep(1.1)
    publisher.is_source_muted[source] = False
    await asyncio.sleep(3)
    if publisher.outcome or fixture.list_events(publisher, "rejected"):
        raise RuntimeError(f"the input was not accepted: outcome={publisher.outcome}")
    times = [event[0] for event in fixture.list_events(viewer, "bundle")] + [time.monotonic()]
    gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    return (
        gap_s < 2,
        f"expected: the other source continues within 2 s; actual: gap_s={gap_s:.1f} condition={condition}",
    )


run_reproduction(run_scenario)
