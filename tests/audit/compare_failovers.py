"""Pauses the video processors of a real 720p channel in turn, with and without a duplicate.

Prints a viewer's gap at each change of the video's epoch, and decodes its H.264 to check every picture.
Usage: compare_failovers.py TRACKSPLIT
"""

import asyncio
import sys
import tempfile
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from cluster import Cluster
from media_clients import Encoder
from media_decoder import decode_video
from protocol import LANGUAGES, VIDEO, Bundle, WatchRequest
from record import Record
from run_audit import run_scenario
from scenario import Scenario

CHANNEL = "real"
ROUND_COUNT = 4
ENCODER_ARGUMENTS = "-vf scale=1280x720:flags=neighbor,noise=alls=6:allf=t -sc_threshold 0 -b:v 2500k"
DUPLICATE_SETTINGS = {"cold_replay": "max_count = 0",
                      "duplicate": "min_viewer_count = 1\nmin_viewers_per_core = 0"}


class FailoverScenario(Scenario):
    async def run_steps(self, round_count: int) -> None:
        for node in self.cluster.list_nodes():
            node.start_process()
        viewer = self.start_viewer(WatchRequest(CHANNEL, LANGUAGES[0]))
        encoder = Encoder(CHANNEL, "rtmp", self.cluster.encoder_ports["rtmp"], self.record.encoder_sessions)
        encoder.extra_arguments = ENCODER_ARGUMENTS.split()
        self.tasks.create_task(encoder.run_until_finished())
        await self.wait_until_empty("processed video", lambda: (
            [] if viewer.processed_timestamps_us[VIDEO] > 4_000_000 else [CHANNEL]))
        for node in self.cluster.nodes["video"] * round_count:
            await self.inject_fault("pause", [node], 0.8)
            await asyncio.sleep(2.5)
        encoder.stop_request.set()
        await self.wait_until_empty("end", lambda: [] if viewer.is_finished else [CHANNEL])


async def measure_failovers(program: Path, name: str) -> bool:
    record = Record()
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tracksplit-audit-")))
        cluster = Cluster(program, directory, 3, cleanup, f"[duplicates]\n{DUPLICATE_SETTINGS[name]}\n",
                          has_credentials=False)
        cluster.enable_media()
        # The last edge coalesces its writes.
        cluster.edge_ports.pop()
        await run_scenario(FailoverScenario, cluster, record, 1, ROUND_COUNT)
    arrivals = [(time, message.video_frames) for time, message in record.viewers[0].events
                if isinstance(message, Bundle) and message.video_frames]
    gaps_ms = [round(1000 * (time - previous_time))
               for (previous_time, previous), (time, frames) in pairwise(arrivals)
               if frames[-1].epochs != previous[-1].epochs]
    units = [output.unit for _, frames in arrivals for output in frames]
    shown_units = [unit for unit in units if unit.payload]
    _, indexes, errors = await asyncio.to_thread(
        decode_video, b"".join(unit.payload for unit in shown_units), "h264")
    is_correct = not errors and indexes == [unit.sequence for unit in shown_units]
    print(f"{name}: {gaps_ms=} picture_count={len(indexes)} reference_count={len(units) - len(arrivals)} "
          f"withheld_count={len(units) - len(shown_units)} {is_correct=}")
    return is_correct


async def main() -> int:
    program = Path(sys.argv[1]).resolve()
    results = await asyncio.gather(*(measure_failovers(program, name) for name in DUPLICATE_SETTINGS))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
