"""During a restore, an outdated directory makes ingests and edges report a live show as expired.

Usage: outdated_store_ends_live_show.py PROGRAM [--control] [--erase]. One of four mergers fails, the
coordinators are backed up, and a show starts. After a power loss, the coordinators start from the backup, or
with --erase from empty disks. The failed merger starts with the other roles, 5 s before the show's three
mergers. With --control, it starts after them.
"""

import asyncio
import subprocess
import sys
import time

from reproduction import run_reproduction, wait_until


async def wait_for_nodes(cluster, nodes):
    expected, deadline = {node.name for node in nodes}, time.monotonic() + 30
    while time.monotonic() < deadline:
        listing = (await cluster.query_json("node", "list") or {"nodes": []})["nodes"]
        if expected <= {node["name"] for node in listing if node["is_connected"]}:
            return
        await asyncio.sleep(0.2)
    raise TimeoutError(f"timeout_s=30 expired before: {expected} are connected")


async def kill_nodes(nodes):
    await asyncio.gather(*(node.kill_process() for node in nodes))


def start_nodes(nodes):
    for node in nodes:
        node.start_process()


async def run_scenario(fixture):
    cluster = fixture.cluster
    coordinators, mergers = cluster.list_nodes("coordinator"), cluster.list_nodes("merger")
    failed, current = mergers[:1], mergers[1:]
    others = [node for node in cluster.nodes if node not in coordinators + mergers]
    await kill_nodes(failed)
    await asyncio.sleep(2)
    await kill_nodes(coordinators)
    for node in coordinators:
        backup = f"{node.data_directory}.backup"
        subprocess.run(["cp", "-a", "--sparse=always", node.data_directory, backup], check=True)
    start_nodes(coordinators)
    await wait_for_nodes(cluster, current + others)

    publisher = fixture.start_publisher("show")
    await wait_until(lambda: publisher.settled[0] > 0, 20, "the channel is live")
    incarnation = publisher.incarnation
    viewer = fixture.start_viewer("show", kind="recorder", cursor=(incarnation, 0))
    await wait_until(lambda: publisher.settled[0] > 90, 20, "90 frames are acknowledged")

    await kill_nodes(coordinators + current + others)
    for node in coordinators:
        node.erase_data()
        if "--erase" not in sys.argv:
            subprocess.run(["mv", f"{node.data_directory}.backup", node.data_directory], check=True)
    start_nodes(coordinators + others + ([] if fixture.is_control else failed))
    await asyncio.sleep(5)
    start_nodes(current)
    await wait_for_nodes(cluster, current + others)
    start_nodes(failed if fixture.is_control else [])

    resumed_count = publisher.settled[0] + 60
    await wait_until(lambda: publisher.settled[0] > resumed_count, 10)
    publisher.end_stream()
    await wait_until(lambda: publisher.outcome and viewer.outcome, 10)
    entry = await fixture.get_channel_entry("show")
    errors = {event[3][:2] for each in (publisher, viewer) for event in fixture.list_events(each, "error")}
    final_errors = {error for error in errors if error[0] in ("channel_ended", "cursor_expired")}
    return publisher.settled[0] > resumed_count and not final_errors, (
        f"expected: the show of {incarnation=} continues; actual: {publisher.outcome=} {viewer.outcome=}"
        f" {final_errors=} acknowledged_frames={publisher.settled[0]}"
        f" viewed_frames={len(fixture.list_frames(viewer))} listed={entry['incarnation'], entry['state']}"
    )


run_reproduction(run_scenario, counts=dict(merger=4, video=1, audio=1, ingest=1, edge=1))
