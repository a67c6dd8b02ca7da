"""A backup with higher sequence numbers that takes over a cut-off log is output before its playout delay.

Usage: high_sequence_backup_skips_playout_delay.py PROGRAM [--control]. --control numbers its units from 0.
"""

import asyncio

from clients import Publisher, Settings, Viewer
from reproduction import run_reproduction, wait_until

PLAYOUT_DELAY_S = 10
PARTITION_DURATION_S = 5
FIRST_SEQUENCE = 100_000
SETTINGS = Settings(playout_delay_s=PLAYOUT_DELAY_S)


class SingleServerClient:
    """Has the address of one server, and follows no redirect."""

    redirect = property(lambda self: "", lambda self, address: None)

    def start_hedge(self, redirect=""):
        pass


class SingleServerPublisher(SingleServerClient, Publisher):
    pass


class SingleServerViewer(SingleServerClient, Viewer):
    pass


async def run_scenario(fixture):
    cluster = fixture.cluster
    ingests, edges = cluster.list_addresses("ingest"), cluster.list_addresses("edge")
    record = fixture.get_record("show")
    primary = fixture.start_client(SingleServerPublisher(record, ingests[:1], SETTINGS))
    await wait_until(lambda: primary.settled[0] > 30, 20, "the channel is live")
    backup = SingleServerPublisher(record, ingests[1:], SETTINGS, is_backup=True)
    if not fixture.is_control:
        backup.first_sequences = (FIRST_SEQUENCE, FIRST_SEQUENCE)
        backup.captured, backup.sent, backup.settled = (list(backup.first_sequences) for _ in range(3))
    fixture.start_client(backup)
    await wait_until(lambda: fixture.list_events(backup, "waiting"), 10, "the backup waits")
    viewers = [
        fixture.start_client(SingleServerViewer(record, [address], "live", "es")) for address in edges[1:]
    ]
    await wait_until(
        lambda: all(len(fixture.list_events(each, "bundle")) > 60 for each in viewers), 20, "output"
    )
    entry = await fixture.get_channel_entry("show")

    # The minority has two of the channel's mergers, an ingest, an edge and a processor of each pool.
    follower = next(name for name in entry["replicas"] if name != entry["leader"])
    names = [entry["leader"], follower, "ingest-1", "edge-1", "video-1", "audio-1"]
    minority = [cluster.find_node(name) for name in names]
    pairs = [(first, second) for first in minority for second in cluster.nodes if second not in minority]
    cluster.set_drop_rules("partition", pairs + [pair[::-1] for pair in pairs])
    await asyncio.sleep(PARTITION_DURATION_S)
    # The two mergers reach the coordinators and the other mergers later than the rest of the minority.
    pairs = [pair for pair in pairs if pair[0].role == "merger" and pair[1].role in ("merger", "coordinator")]
    cluster.set_drop_rules("partition", pairs + [pair[::-1] for pair in pairs])
    await asyncio.sleep(PLAYOUT_DELAY_S - PARTITION_DURATION_S + 2)
    cluster.set_drop_rules("partition", [])
    await asyncio.sleep(PARTITION_DURATION_S + 1)
    if primary.incarnation == entry["incarnation"] and not primary.outcome:
        raise RuntimeError("the primary has not continued on a new incarnation")

    min_age_s = min(frame[0] - frame[1] for viewer in viewers for frame in fixture.list_frames(viewer))
    return min_age_s > PLAYOUT_DELAY_S - 0.5, (
        f"expected: no frame is output before playout_delay_s={PLAYOUT_DELAY_S}; actual: {min_age_s=:.2f}"
    )


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=2, edge=2))
