"""A backup that is refused after `channel end` leaves an empty live incarnation that blocks `channel create`.

Usage: refused_backup_leaves_live_channel.py PROGRAM [--control]. With --control, the backup's ingest restarts
without the partition of 1 s.
"""

import asyncio

from reproduction import run_reproduction, wait_until

CREATE_ARGUMENTS = ["channel", "create", "show", "--pipeline=synthetic", "--playout-delay-ms=3000"]


async def run_scenario(fixture):
    cluster = fixture.cluster
    addresses = cluster.list_addresses("ingest")
    ingest = cluster.list_nodes("ingest")[1]
    status, output = await fixture.run_command(*CREATE_ARGUMENTS, "--languages=es,fr,de,ja")
    if status != 0:
        raise RuntimeError(output)
    primary = fixture.start_publisher("show", addresses=addresses[:1])
    await wait_until(lambda: primary.settled[0] > 10, 20, "the channel is live")
    backup = fixture.start_publisher("show", addresses=addresses[1:], is_backup=True)
    await wait_until(lambda: fixture.list_events(backup, "waiting"), 10, "the backup waits")

    await ingest.kill_process()
    await fixture.run_command("channel", "end", "show")
    await asyncio.sleep(3.5)
    if not fixture.is_control:
        pairs = [(ingest, node) for node in cluster.nodes if node is not ingest]
        cluster.set_drop_rules("partition", pairs + [pair[::-1] for pair in pairs])
    ingest.start_process()
    await asyncio.sleep(1)
    cluster.set_drop_rules("partition", [])
    await wait_until(lambda: backup.outcome == "channel_ended", 15, "the backup is refused")
    await asyncio.sleep(5)
    state = (await fixture.get_channel_entry("show"))["state"]
    status, output = await fixture.run_command(*CREATE_ARGUMENTS)
    return state == "ended" and status == 0, f"expected: ended, status=0; actual: {state=} {status=} {output}"


run_reproduction(run_scenario)
