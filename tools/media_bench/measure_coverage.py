#!/usr/bin/env python3
"""Measures how often face blur leaves a face visible, and how much else it blurs, where the face is known."""
import argparse
import itertools
import json
import re
import statistics
import tempfile
from pathlib import Path

from measure_stage import run_program, run_stage

PORTRAIT = "samples/usr/lib/python3/dist-packages/skimage/data/astronaut.png"
BACKGROUND = "samples/usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4"
# Twice the size of the face, and centered on it.
HEAD_CROP = "crop=190:190:129:24"
FRAME_COUNT = 150
# Faces are compared at this size. One is visible if it retains more than this share of its detail.
SAMPLE_SIZE = 20
MAX_BLURRED_DETAIL = 0.3
LIGHTINGS = {"even": "null", "backlit": "lutyuv=y=28+val/5:u=102+val/5:v=102+val/5"}
# The face's center as shares of the picture, and its rotation in radians, as expressions of the time `t`.
MOTIONS = {
    "drift": ("0.5+0.23*sin(t)", "0.5+0.14*sin(1.7*t)", "0"),
    "fast": ("0.5+0.3*sin(4*t)", "0.5+0.14*sin(5*t)", "0"),
    "tilt": ("0.5+0.08*sin(t)", "0.5", "0.8*sin(2*t)"),
    "jump": ("0.2+0.3*mod(floor(t*1.3+0.01),3)", "0.5", "0"),
}


def format_position(motion: str, picture_size: str) -> tuple[str, str]:
    width, height = picture_size.split("x")
    return f"({MOTIONS[motion][0]})*{width}", f"({MOTIONS[motion][1]})*{height}"


def make_clip(clip_directory: Path, picture_size: str, face_size: int, lighting: str, motion: str) -> Path:
    clip = clip_directory / f"coverage-{picture_size}-{face_size}-{lighting}-{motion}.mp4"
    x, y = format_position(motion, picture_size)
    if not clip.exists():
        run_program("ffmpeg", "-stream_loop", -1, "-r", 30, "-i", clip_directory / BACKGROUND,
                    "-loop", 1, "-r", 30, "-i", clip_directory / PORTRAIT, "-an", "-filter_complex",
                    f"[0]scale={picture_size},setsar=1[background];[1]{HEAD_CROP},scale={2 * face_size}:-1,"
                    f"{LIGHTINGS[lighting]},rotate={MOTIONS[motion][2]}[head];"
                    f"[background][head]overlay='{x}-w/2':'{y}-h/2',noise=alls=4:allf=t,format=yuv420p",
                    "-frames:v", FRAME_COUNT, "-preset", "superfast", "-crf", 24, clip)
    return clip


def extract_details(clip: Path, crop: str, samples_path: Path) -> list[list[int]]:
    """Returns the Laplacian of the face in each frame."""
    run_program("ffmpeg", "-y", "-r", 30, "-i", clip, "-vf", f"settb=1/30,setpts=N,{crop}",
                "-pix_fmt", "gray", "-s", f"{SAMPLE_SIZE}x{SAMPLE_SIZE}", "-f", "rawvideo", samples_path)
    luma = samples_path.read_bytes()
    offsets = [y * SAMPLE_SIZE + x for y, x in itertools.product(range(1, SAMPLE_SIZE - 1), repeat=2)]
    steps = (-SAMPLE_SIZE, -1, 1, SAMPLE_SIZE)
    return [[sum(luma[start + offset + step] - luma[start + offset] for step in steps)
             for offset in offsets] for start in range(0, FRAME_COUNT * SAMPLE_SIZE**2, SAMPLE_SIZE**2)]


def count_visible_frames(clip: Path, result: Path, x: str, y: str, face_size: int) -> int:
    crop = f"crop={face_size * 0.8}:{face_size * 0.8}:'{x}-ow/2':'{y}-oh/2'"
    details = [extract_details(path, crop, result.with_suffix(".gray")) for path in (clip, result)]
    return sum(statistics.linear_regression(*pair).slope > MAX_BLURRED_DETAIL for pair in zip(*details))


def measure_other_blurred_percent(clip: Path, result: Path, x: str, y: str, face_size: int) -> float:
    """Counts the pixels outside the head whose luma differs by more than 12."""
    graph = (f"color=s={2 * face_size}x{2 * face_size}:r=30,lutyuv=y=0[head];"
             "[0][1]blend=difference,lutyuv=y='gt(val,12)*100',settb=1/30,setpts=N[changes];"
             f"[changes][head]overlay='{x}-w/2':'{y}-h/2':shortest=1,"
             "signalstats,metadata=print:key=lavfi.signalstats.YAVG")
    log = run_program("ffmpeg", "-r", 30, "-i", result, "-r", 30, "-i", clip, "-lavfi", graph,
                      "-f", "null", "-")
    return round(statistics.mean(map(float, re.findall(r"YAVG=(\S+)", log))), 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip_directory", type=Path, help="the output directory of make_clips.sh")
    parser.add_argument("--program", default="build/release/tracksplit-stage-face_blur")
    parser.add_argument("--parameters", default="{}", help="a JSON object")
    parser.add_argument("--picture-sizes", nargs="+", default=["1280x720", "1920x1080", "1080x1920"])
    parser.add_argument("--face-sizes", nargs="+", type=int, default=[48, 200])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        result = Path(name, "result.h264")
        for picture_size, face_size, lighting, motion in itertools.product(
                options.picture_sizes, options.face_sizes, LIGHTINGS, MOTIONS):
            clip = make_clip(options.clip_directory, picture_size, face_size, lighting, motion)
            cost = run_stage(options.program, "video", clip, json.loads(options.parameters), result)
            arguments = (clip, result, *format_position(motion, picture_size), face_size)
            print(json.dumps({"clip": clip.stem, "visible_frame_count": count_visible_frames(*arguments),
                              "other_blurred_percent": measure_other_blurred_percent(*arguments),
                              "cpu_ms_per_unit": cost["cpu_ms_per_unit"]}), flush=True)


if __name__ == "__main__":
    main()
