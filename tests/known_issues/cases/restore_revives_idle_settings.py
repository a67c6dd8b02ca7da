"""Checks that a restore from a backup does not bring back settings that the operator has cleared since.

Usage: restore_revives_idle_settings.py PROGRAM [--control]

A name is created with a playout delay and carries a show. The coordinator's disk is copied while the name is
idle. `channel end` then clears the settings, and a second show has no delay. The coordinator starts from the
copy while all other nodes keep running. --control restarts it with its own disk.
"""

import asyncio
import shutil

from core_harness import Publisher, SetupError, Viewer, log_message, run_script, wait_until

PLAYOUT_DELAY_S = 3


async def measure_delay(cluster):
    publisher = Publisher(cluster, "show").start_publishing()
    await wait_until(lambda: publisher.acknowledged, 20, "an acknowledgement")
    viewer = Viewer(cluster, "show").start_watching()
    await wait_until(lambda: viewer.bundles, 10, "a bundle")
    await publisher.end_stream()
    viewer.stop_watching()
    receive_time, _, unit = viewer.list_units()[0]
    return round(receive_time - publisher.capture_times[unit.source, unit.sequence], 2)


async def run_scenario(cluster, is_control):
    await cluster.run_command("channel", "create", "show", "--playout-delay-ms", str(1000 * PLAYOUT_DELAY_S))
    if await measure_delay(cluster) < PLAYOUT_DELAY_S - 0.2:
        raise SetupError("the first show has no playout delay")
    await asyncio.sleep(9)
    coordinator = cluster.nodes["coordinator-0"]
    coordinator.kill_process()
    shutil.copytree(coordinator.data_directory, cluster.directory / "backup")
    coordinator.start_process()
    await cluster.list_channels()
    await asyncio.sleep(2)
    if (await cluster.run_command("channel", "end", "show")).returncode != 0:
        raise SetupError("channel end failed")
    if await measure_delay(cluster) > 1:
        raise SetupError("channel end has not cleared the playout delay")
    await asyncio.sleep(6)
    log_message("entries before:", [each["incarnation"] for each in await cluster.list_channels()])
    coordinator.kill_process()
    if not is_control:
        shutil.rmtree(coordinator.data_directory)
        shutil.copytree(cluster.directory / "backup", coordinator.data_directory)
    coordinator.start_process()
    await asyncio.sleep(9)
    log_message("entries after:", [each["incarnation"] for each in await cluster.list_channels()])
    delay_s = await measure_delay(cluster)
    return delay_s < 1, f"expected no playout delay, actual: {delay_s=}"


run_script(run_scenario, config="[cluster]\nretention_s = 3\n")
