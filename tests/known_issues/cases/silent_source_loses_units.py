"""While the video is silent, a takeover by a lagging replica must lose none of the audio.

Usage: silent_source_loses_units.py PROGRAM [--control]. --control keeps the video running.
"""

import asyncio

from clients import Publisher, Settings
from reproduction import run_reproduction, wait_until
from wire import AUDIO, VIDEO

REPLICA_LAG_S = 0.5


class MutablePublisher(Publisher):
    """Sends no further video once `is_video_muted` is set."""

    is_video_muted = False

    def send_units(self):
        if self.is_video_muted:
            units = [each for each in self.unsettled_units if each[0] == AUDIO or each[1] < self.sent[VIDEO]]
            self.unsettled_units.clear()
            self.unsettled_units.extend(units)
        super().send_units()


async def run_scenario(fixture):
    cluster = fixture.cluster
    record = fixture.get_record("show")
    publisher = fixture.start_client(MutablePublisher(record, cluster.list_addresses("ingest"), Settings()))
    await wait_until(lambda: publisher.settled[VIDEO] > 30, 20, "the channel is live")
    viewers = [fixture.start_viewer("show", addresses=[each]) for each in cluster.list_addresses("edge")]
    await wait_until(lambda: all(fixture.list_events(each, "bundle") for each in viewers), 20, "output")
    publisher.is_video_muted = not fixture.is_control
    await asyncio.sleep(3)

    entry = await fixture.get_channel_entry("show")
    follower = cluster.find_node(next(name for name in entry["replicas"] if name != entry["leader"]))
    majority = [cluster.find_node(name) for name in entry["replicas"] if name != follower.name]
    cluster.set_drop_rules("lag", [(each, follower) for each in majority])
    await asyncio.sleep(REPLICA_LAG_S)
    await asyncio.gather(*(each.kill_process() for each in majority))
    await wait_until(
        lambda: all(each.cursor[0] > entry["incarnation"] for each in viewers),
        20,
        "the viewers watch the new generation",
    )

    missing_counts = [await fixture.count_missing_packets(publisher, viewer) for viewer in viewers]
    return not any(missing_counts), (
        f"expected: each viewer gets every acknowledged audio packet; actual: {missing_counts=}"
    )


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=2, edge=2))
