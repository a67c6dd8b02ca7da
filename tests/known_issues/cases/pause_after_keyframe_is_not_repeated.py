"""If H.264 with B-frames pauses within two frames of a keyframe, the gateway does not repeat the picture.

Usage: pause_after_keyframe_is_not_repeated.py PROGRAM [--control]. With --control, 15 frames follow the
keyframe before the pause.
"""

import asyncio
import threading

from clients import Record, Viewer
from media_harness import AUDIO, Cluster, generate_clip, publish_tags, read_flv, run_script
from wire import REPEATED

ENCODER_OPTIONS = "-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 2 -b_strategy 0 -c:a aac".split()
KEYFRAME_TIME_MS, PAUSE_END_MS = 4000, 10000


async def record_frames(directory):
    await asyncio.sleep(2)
    viewer = Viewer(Record(directory, "show"), ["127.0.0.1:7420"], "live", "fr")
    await asyncio.wait_for(viewer.run_until_finished(), 30)
    return [frame for event in viewer.record.events if event[1] == "content" for frame in event[4][2][-1:]]


def check_pause(program, directory, is_control):
    pause_start_ms = KEYFRAME_TIME_MS + (510 if is_control else 10)
    tags = [
        tag
        for tag in read_flv(generate_clip(directory / "clip.flv", 12, ENCODER_OPTIONS))
        if tag.kind == AUDIO or not pause_start_ms < tag.timestamp_ms < PAUSE_END_MS
    ]
    Cluster(program, directory)
    threading.Thread(target=publish_tags, args=(tags, "show?pipeline=light"), daemon=True).start()
    frames = asyncio.run(record_frames(directory))
    repeated_count = sum(frame[0] & REPEATED != 0 for frame in frames)
    max_step_s = max(later[2] - earlier[2] for earlier, later in zip(frames, frames[1:])) / 1e6
    return max_step_s < 1, f"expected: repeated pictures; actual: {repeated_count=} {max_step_s=:.2f}"


run_script(check_pause)
