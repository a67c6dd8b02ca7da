#!/usr/bin/env python3
"""Counts the frames in which face blur leaves a face visible, on clips where the face's position is known."""
import argparse
import json
import re
import tempfile
from pathlib import Path

from measure_stage import run_program, run_stage

PORTRAIT = "samples/usr/lib/python3/dist-packages/skimage/data/astronaut.png"
BACKGROUND = "samples/usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4"
# Twice the size of the face, and centered on it.
HEAD_CROP = "crop=190:190:129:24"
FRAME_COUNT = 300
# Encoding alone leaves over 35 dB, and blurring under 22 dB.
MAX_BLURRED_PSNR_DB = 28
# The face's center and its rotation in radians, as expressions of the time `t`.
MOTIONS = {
    "drift": ("640+300*sin(t)", "360+100*sin(1.7*t)", "0"),
    "fast": ("640+400*sin(4*t)", "360+100*sin(5*t)", "0"),
    "tilt": ("640+100*sin(t)", "360", "0.4*sin(2*t)"),
    "jump": ("240+400*mod(floor(t*1.3+0.01),3)", "360", "0"),
}


def make_clip(clip_directory: Path, motion: str, face_size: int) -> Path:
    clip = clip_directory / f"coverage-{motion}-{face_size}.mp4"
    x, y, angle = MOTIONS[motion]
    if not clip.exists():
        run_program("ffmpeg", "-stream_loop", -1, "-r", 30, "-i", clip_directory / BACKGROUND,
                    "-loop", 1, "-r", 30, "-i", clip_directory / PORTRAIT, "-an", "-filter_complex",
                    f"[0]scale=1280:720[background];"
                    f"[1]{HEAD_CROP},scale={2 * face_size}:-1,rotate={angle}[head];"
                    f"[background][head]overlay='{x}-w/2':'{y}-h/2',noise=alls=4:allf=t,format=yuv420p",
                    "-frames:v", FRAME_COUNT, "-preset", "veryfast", "-b:v", "2500k", clip)
    return clip


def count_visible_frames(clip: Path, result: Path, motion: str, face_size: int) -> int:
    x, y, _ = MOTIONS[motion]
    crop = f"settb=1/30,setpts=N,crop={face_size * 0.8}:{face_size * 0.8}:'{x}-ow/2':'{y}-oh/2'"
    log = result.with_suffix(".log")
    run_program("ffmpeg", "-r", 30, "-i", result, "-r", 30, "-i", clip, "-lavfi",
                f"[0]{crop}[result];[1]{crop}[source];[result][source]psnr=stats_file={log}",
                "-f", "null", "-")
    values = [float(value) for value in re.findall(r"psnr_y:(\S+)", log.read_text())]
    if len(values) != FRAME_COUNT:
        raise RuntimeError(f"frame_count={len(values)} differs from expected_frame_count={FRAME_COUNT}")
    return sum(value > MAX_BLURRED_PSNR_DB for value in values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip_directory", type=Path, help="the output directory of make_clips.sh")
    parser.add_argument("--program", default="build/release/tracksplit-stage-face_blur")
    parser.add_argument("--parameters", default="{}", help="a JSON object")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        result = Path(name, "result.h264")
        for motion in MOTIONS:
            counts = {}
            for face_size in (64, 80, 120, 200):
                clip = make_clip(options.clip_directory, motion, face_size)
                run_stage(options.program, "video", clip, json.loads(options.parameters), result)
                counts[face_size] = count_visible_frames(clip, result, motion, face_size)
            print(json.dumps({"motion": motion, "visible_frame_counts_by_face_size": counts}), flush=True)


if __name__ == "__main__":
    main()
