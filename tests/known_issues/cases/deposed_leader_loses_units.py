"""A takeover by the leader of an earlier term must lose none of the units that a later one has logged.

Two mergers are cut off from the leader. They elect a new leader, acknowledge units, and are killed.
Usage: deposed_leader_loses_units.py PROGRAM [--control]. --control extends the partition, so that the
former leader has resigned when the takeover starts.
"""

import asyncio

from clients import Settings
from reproduction import run_reproduction, wait_until
from wire import VIDEO

CHANNEL_COUNT = 12
PARTITION_DURATION_S = 0.25
CONTROL_PARTITION_DURATION_S = 1


async def run_scenario(fixture):
    cluster = fixture.cluster
    names = [f"show-{index}" for index in range(CHANNEL_COUNT)]
    settings = Settings(languages=("es",), video_kbps=40)
    publishers = {name: fixture.start_publisher(name, settings) for name in names}
    await wait_until(lambda: all(each.settled[VIDEO] > 30 for each in publishers.values()), 20, "input")
    viewers = {name: fixture.start_viewer(name) for name in names}
    await wait_until(
        lambda: all(fixture.list_events(each, "bundle") for each in viewers.values()), 20, "output"
    )
    await asyncio.sleep(3)

    # merger-0 and merger-3 share a zone, so each channel has one of them, merger-1 and merger-2.
    incarnations = {name: publishers[name].incarnation for name in names}
    majority = [cluster.find_node(name) for name in ("merger-1", "merger-2")]
    survivors = [cluster.find_node(name) for name in ("merger-0", "merger-3")]
    cluster.set_drop_rules("partition", [(each, survivor) for each in majority for survivor in survivors])
    await asyncio.sleep(CONTROL_PARTITION_DURATION_S if fixture.is_control else PARTITION_DURATION_S)
    await asyncio.gather(*(each.kill_process() for each in majority))
    await wait_until(
        lambda: all(each.cursor[0] > incarnations[name] for name, each in viewers.items()),
        20,
        "the viewers watch the new generations",
    )

    missing_counts = [await fixture.count_missing_packets(publishers[name], viewers[name]) for name in names]
    return not any(missing_counts), (
        f"expected: each viewer gets every acknowledged audio packet; actual: {missing_counts=}"
    )


run_reproduction(run_scenario, counts=dict(merger=4, video=2, audio=2, ingest=2, edge=2))
