"""The salvage of a live incarnation changes between two outages, so one bundle index has two versions.

Usage: salvage_has_two_versions.py PROGRAM [--control]. --control reads twice during one outage.
"""
import asyncio

from core_harness import Publisher, log_message, read_incarnation, run_script, wait_until

FIRST_SALVAGE_BUNDLE = 1 << 48


async def run_scenario(cluster, is_control):
    publisher = Publisher(cluster, "show").start_publishing()
    await wait_until(lambda: len(publisher.acknowledged) > 200, 30, "the channel is live")
    versions = []
    for round_index in range(2):
        for node in cluster.list_nodes("merger")[1:]:
            node.kill_process()
        await asyncio.sleep(4)
        viewer = await read_incarnation(cluster, "show", 1, FIRST_SALVAGE_BUNDLE, timeout_s=4)
        versions.append({bundle.bundle_index: bundle for _, _, bundle in viewer.bundles})
        log_message(f"bundle_count={len(viewer.bundles)} is_ended={viewer.is_ended}")
        if not is_control and round_index == 0:
            for node in cluster.list_nodes("merger")[1:]:
                node.start_process()
            await asyncio.sleep(8)
    changed_count = sum(versions[1].get(index, bundle) != bundle for index, bundle in versions[0].items())
    return (
        changed_count == 0,
        (
            f"expected: one version of each bundle; actual: {changed_count=} "
            f"incarnations={publisher.incarnations}"
        ),
    )


run_script(run_scenario)
