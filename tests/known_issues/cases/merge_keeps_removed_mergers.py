"""Mergers that the operator has removed stay members after the current mergers' view has been merged.

Usage: merge_keeps_removed_mergers.py PROGRAM [--control]. Two of three mergers fail, two are added, and the
operator removes the failed two. After a power loss that erases the coordinators' disks, those start before
the current three. With --control, they start after them.
"""

import asyncio
import time

from reproduction import run_reproduction


async def wait_for_nodes(cluster, nodes, is_exact=False):
    expected, deadline = {node.name for node in nodes}, time.monotonic() + 30
    while time.monotonic() < deadline:
        listing = (await cluster.query_json("node", "list") or {"nodes": []})["nodes"]
        connected = {node["name"] for node in listing if node["is_connected"]}
        if expected <= connected and (not is_exact or len(listing) == len(expected)):
            return
        await asyncio.sleep(0.2)
    raise TimeoutError(f"timeout_s=30 expired before: {expected} are connected")


async def require_command(fixture, *arguments):
    status, output = await fixture.run_command(*arguments)
    if status != 0:
        raise RuntimeError(f"{arguments=} failed: {output}")


async def run_scenario(fixture):
    cluster = fixture.cluster
    coordinators, mergers = cluster.list_nodes("coordinator"), cluster.list_nodes("merger")
    failed, added = mergers[:2], mergers[3:]
    for node in added:
        await require_command(fixture, "node", "drain", node.name)
        await node.wait_for_exit(30)
        node.erase_data()
    await wait_for_nodes(cluster, [node for node in cluster.nodes[3:] if node not in added], is_exact=True)
    await asyncio.sleep(1.5)

    await asyncio.gather(*(node.kill_process() for node in failed))
    current = [node for node in cluster.nodes[3:] if node not in failed]
    for node in added:
        node.start_process()
    await wait_for_nodes(cluster, current)
    await asyncio.sleep(2)
    for node in failed:
        await require_command(fixture, "node", "remove", node.name)
    await asyncio.sleep(2)

    await asyncio.gather(*(node.kill_process() for node in coordinators + current))
    for node in coordinators:
        node.erase_data()
        node.start_process()
    first, second = (current, failed) if fixture.is_control else (failed, current)
    for node in first:
        node.start_process()
    await wait_for_nodes(cluster, first)
    for node in second:
        node.start_process()
    await wait_for_nodes(cluster, current)
    await asyncio.sleep(5)

    listing = (await cluster.query_json("node", "list"))["nodes"]
    states = {node["name"]: node["state"] for node in listing if node["name"] in {n.name for n in failed}}
    return "up" not in states.values(), f"expected: the removed mergers are lost; actual: {states=}"


run_reproduction(run_scenario, counts=dict(merger=5, video=1, audio=1, ingest=1, edge=1))
