"""The request of a dead encoder, delayed between its ingest and the leader, replaces a later encoder.

An encoder publishes through ingest-0, which is then cut off from the mergers for under 2 s. A second run of
the encoder asks ingest-0 and exits after 0.2 s. A third run is accepted at ingest-1, and the links return.
With --control there is no second run.
"""

import asyncio

from reproduction import run_reproduction, wait_until


async def run_scenario(fixture):
    cluster = fixture.cluster
    ingest = cluster.list_nodes("ingest")[0]
    addresses = cluster.list_addresses("ingest")
    first = fixture.start_publisher("show", addresses=addresses[:1])
    await wait_until(lambda: first.capture_task, 20, "the first run is accepted")
    # The leader has a link to each ingest, so it does not hand over when one is silent.
    fixture.start_publisher("other", addresses=addresses[1:])
    viewer = fixture.start_viewer("show")
    await asyncio.sleep(3)
    cluster.set_drop_rules(
        "links",
        [pair for merger in cluster.list_nodes("merger") for pair in ((ingest, merger), (merger, ingest))],
    )
    second = None if fixture.is_control else fixture.start_publisher("show", addresses=addresses[:1])
    await asyncio.sleep(0.2)
    for publisher in filter(None, (first, second)):
        publisher.finish("abandoned")
    third = fixture.start_publisher("show", addresses=addresses[1:])
    await wait_until(lambda: third.settled[0] > 30, 5, "the third run has 30 acknowledged frames")
    cluster.set_drop_rules("links", [])
    await asyncio.sleep(6)
    silence_s = asyncio.get_running_loop().time() - fixture.list_frames(viewer)[-1][0]
    return (
        third.outcome is None and silence_s < 2,
        (
            "expected: the only running encoder keeps its channel; "
            f"actual: outcome={third.outcome} viewer_silence_s={silence_s:.1f}"
        ),
    )


run_reproduction(run_scenario)
