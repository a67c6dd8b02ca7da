"""After a publisher and two mergers have failed, `channel end` outputs nothing and ends no viewer.

Usage: end_without_quorum_outputs_nothing.py PROGRAM [--control]. --control kills only one merger.
"""

import asyncio
import struct

from clients import Viewer
from reproduction import run_reproduction, wait_until
from wire import WATCH_REQUEST, encode_frame, encode_string


class SalvageViewer(Viewer):
    def send_request(self, connection):
        connection.incarnation, connection.requested_cursor = None, self.cursor
        cursor = b"\1" + struct.pack("<QQ", *self.cursor) if self.cursor else b"\0"
        names = b"".join(map(encode_string, (self.record.channel, self.language, "")))
        request = names + cursor + b"\0\xff" + struct.pack("<IIB", 7, 1, 1)
        connection.send(encode_frame(WATCH_REQUEST, request))


async def run_scenario(fixture):
    cluster = fixture.cluster
    publisher = fixture.start_publisher("show")
    await wait_until(lambda: publisher.settled[0] > 30, 20, "the channel is live")
    viewers = dict(
        plain=fixture.start_viewer("show"),
        salvage=fixture.start_client(
            SalvageViewer(publisher.record, cluster.list_addresses("edge"), "live", "es")
        ),
    )
    entry = await fixture.get_channel_entry("show")
    await wait_until(lambda: len(fixture.list_events(viewers["plain"], "bundle")) > 60, 20, "output")
    fixture.tasks[0].cancel()
    publisher.connection.close("crash")
    names = entry["replicas"][: 1 if fixture.is_control else 2]
    await asyncio.gather(*(cluster.find_node(name).kill_process() for name in names))
    await asyncio.sleep(3)
    if (await fixture.run_command("channel", "end", "show"))[0] != 0:
        raise RuntimeError("`channel end` has failed")
    await wait_until(lambda: all(viewer.outcome for viewer in viewers.values()), 15)
    results = {
        kind: (max(0, publisher.settled[0] - 1 - fixture.list_frames(viewer)[-1][3][1]), viewer.outcome)
        for kind, viewer in viewers.items()
    }
    return all(result == (0, "ended") for result in results.values()), (
        "expected: each viewer gets all acknowledged frames and WatchEnded within 15 s; "
        f"actual (missing_count, outcome): {results}"
    )


run_reproduction(run_scenario, counts=dict(merger=5, video=2, audio=2, ingest=1, edge=2))
