#!/usr/bin/env python3
"""Runs one stage program on a clip as fast as it can, and prints its cost and its quality as JSON."""
import argparse
import json
import os
import re
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, BinaryIO, Iterator

ERROR_FLAG = 0x80000000


def run_program(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, check=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def write_units(clip: Path, source: str, stream_path: Path, output: BinaryIO) -> None:
    """Extracts the elementary stream to `stream_path`, and writes it in the protocol of stage programs."""
    run_program("ffmpeg", "-i", clip, "-map", source[0], "-c", "copy", stream_path)

    def list_packets(path: Path) -> Any:
        return json.loads(run_program("ffprobe", "-v", "quiet", "-select_streams", source[0], "-of", "json",
                                      "-show_entries", "packet=pts_time,duration_time,size,flags", path))

    packets = list_packets(clip)["packets"]
    times_us = [round(float(packet["pts_time"]) * 1e6) for packet in packets]
    duration_us = round(float(packets[0]["duration_time"]) * 1e6)
    stream_packets = list_packets(stream_path)["packets"]
    with stream_path.open("rb") as stream:
        for packet, time_us, timestamp_us in zip(stream_packets, times_us, sorted(times_us), strict=True):
            size = int(packet["size"])
            is_keyframe = "K" in packet["flags"]
            output.write(struct.pack("<IIqiI", size, is_keyframe, timestamp_us, time_us - timestamp_us,
                                     duration_us) + stream.read(size))


def read_answers(stream: BinaryIO) -> Iterator[bytes]:
    while header := stream.read(8):
        size, flags = struct.unpack("<II", header)
        payload = stream.read(size)
        if flags == ERROR_FLAG:
            sys.exit(payload.decode())
        yield payload


def run_stage(program: str, source: str, clip: Path, parameters: Any, result_path: Path) -> dict[str, float]:
    """Writes the concatenated results to `result_path`, and returns the cost."""
    start = {"version": 1, "channel": "benchmark", "track": "benchmark", "language": "es", "source": source,
             "format": "h264_aac", "parameters": parameters}
    with tempfile.TemporaryDirectory() as name, Path(name, "units").open("w+b") as units, \
            Path(name, "answers").open("w+b") as answers:
        units.write(json.dumps(start).encode() + b"\n")
        write_units(clip, source, Path(name, "source.h264" if source == "video" else "source.aac"), units)
        units.seek(0)
        start_time = time.monotonic()
        usage = os.wait4(subprocess.Popen([program], stdin=units, stdout=answers).pid, 0)[2]
        wall_s = time.monotonic() - start_time
        answers.seek(0)
        results = list(read_answers(answers))
    return {"cpu_ms_per_unit": round((usage.ru_utime + usage.ru_stime) * 1000 / len(results), 2),
            "wall_ms_per_unit": round(wall_s * 1000 / len(results), 2),
            "bytes_per_unit": result_path.write_bytes(b"".join(results)) // len(results)}


def compare_video(clip: Path, result_path: Path) -> dict[str, float]:
    # A pixel counts as changed, by a blur or an overlay, if its luma differs by more than 12.
    graph = ("[0]split=3[a][b][c];[1]split=3[d][e][f];[a][d]psnr;[b][e]ssim;[c][f]blend=difference,"
             "lutyuv=y='gt(val,12)*100',signalstats,metadata=print:key=lavfi.signalstats.YAVG")
    log = run_program("ffmpeg", "-r", 30, "-i", result_path, "-r", 30, "-i", clip, "-an", "-lavfi", graph,
                      "-f", "null", "-")
    return {"psnr_db": round(float(re.findall(r"average:(\S+)", log)[0]), 2),
            "ssim": round(float(re.findall(r"All:(\S+)", log)[0]), 4),
            "changed_percent": round(statistics.mean(map(float, re.findall(r"YAVG=(\S+)", log))), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="such as build/release/tracksplit-stage-face_blur")
    parser.add_argument("source", choices=["video", "audio"])
    parser.add_argument("clip", type=Path)
    parser.add_argument("--parameters", type=json.loads, default={}, help="a JSON object")
    parser.add_argument("--output", type=Path, help="receives the concatenated results")
    parser.add_argument("--compare", action="store_true", help="compare the resulting video with the clip")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        result_path = options.output or Path(name, "result.h264")
        cost = run_stage(options.program, options.source, options.clip, options.parameters, result_path)
        quality = compare_video(options.clip, result_path) if options.compare else {}
    print(json.dumps({"clip": options.clip.name, **cost, **quality}))


if __name__ == "__main__":
    main()
