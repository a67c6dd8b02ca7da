#!/usr/bin/env -S tracksplit-analyser python3
"""An example model: it finds red objects, and computes for `cpu_ms` per picture as a large model would.

Install it as DIR/tracksplit-stage-find_red; find_red.toml is its pipeline. Replace `find_regions`.
"""
import json
import sys
import time
from typing import TypedDict

ANSWER_DESCRIPTOR = 3
SAMPLE_SPACING = 8


class Region(TypedDict):
    """In fractions of the picture's width and height, from its top left corner."""

    x: float
    y: float
    width: float
    height: float


def find_regions(pixels: bytes, width: int, height: int) -> list[Region]:
    """Returns the bounding box of the red pixels. `pixels` has `height` rows of `width` RGB triples."""
    columns, rows = [], []
    for row in range(0, height, SAMPLE_SPACING):
        for column in range(0, width, SAMPLE_SPACING):
            offset = 3 * (row * width + column)
            red, green, blue = pixels[offset:offset + 3]
            if red > max(green, blue) + 60:
                columns.append(column)
                rows.append(row)
    if not rows:
        return []
    left, right = min(columns) - SAMPLE_SPACING, max(columns) + SAMPLE_SPACING
    top, bottom = min(rows) - SAMPLE_SPACING, max(rows) + SAMPLE_SPACING
    return [Region(x=left / width, y=top / height,
                   width=(right - left) / width, height=(bottom - top) / height)]


def main() -> None:
    requests = sys.stdin.buffer
    cpu_ms = json.loads(requests.readline())["parameters"].get("cpu_ms", 150)
    with open(ANSWER_DESCRIPTOR, "w", encoding="utf-8") as answers:
        while line := requests.readline():
            end_time = time.process_time() + cpu_ms / 1000
            picture = json.loads(line)
            width, height = picture["width"], picture["height"]
            regions = find_regions(requests.read(3 * width * height), width, height)
            while time.process_time() < end_time:
                sum(range(10_000))
            regions += picture["input"]["regions"]
            answer = {"timestamp_us": picture["timestamp_us"], "regions": regions}
            print(json.dumps(answer), file=answers, flush=True)


if __name__ == "__main__":
    main()
