#!/usr/bin/env python3
"""Plots the output of `tracksplit bench --timeline` as SVG: added delay over time, with the faults marked."""

import argparse
import json
import math
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

WIDTH, HEIGHT = 1000, 440
LEFT, RIGHT, TOP, BOTTOM = 64, 984, 72, 392
CHARACTER_WIDTH = 6.5
MIN_DELAY_MS = 0.1
# Points further apart than this have an interval without frames between them.
MAX_POINT_DISTANCE_S = 0.15
SERIES = (("max", "maximum", "#d55e00"), ("p99", "p99", "#0072b2"), ("p50", "median", "#009e73"))


@dataclass(frozen=True)
class Axes:
    """A linear time axis and a logarithmic delay axis."""

    end_time_s: float
    max_exponent: int

    def get_x(self, time_s: float) -> float:
        return LEFT + (RIGHT - LEFT) * min(time_s / self.end_time_s, 1)

    def get_y(self, delay_ms: float) -> float:
        decade_count = math.log10(max(delay_ms, MIN_DELAY_MS) / MIN_DELAY_MS)
        return BOTTOM - (BOTTOM - TOP) * decade_count / (self.max_exponent - math.log10(MIN_DELAY_MS))


def draw_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{escape(text)}</text>'


def draw_axes(axes: Axes) -> list[str]:
    elements = []
    for exponent in range(round(math.log10(MIN_DELAY_MS)), axes.max_exponent + 1):
        y = axes.get_y(10.0**exponent)
        elements.append(f'<path d="M{LEFT} {y:.1f}H{RIGHT}" stroke="#ddd"/>')
        elements.append(draw_text(LEFT - 6, y + 4, f"{10.0**exponent:g} ms", 'text-anchor="end"'))
    steps_s = (factor * 10**exponent for exponent in range(6) for factor in (1, 2, 5))
    step_s = next(step for step in steps_s if axes.end_time_s / step <= 12)
    for time_s in range(0, int(axes.end_time_s) + 1, step_s):
        elements.append(draw_text(axes.get_x(time_s), BOTTOM + 18, f"{time_s} s", 'text-anchor="middle"'))
    return elements


def draw_faults(axes: Axes, faults: list[dict[str, Any]]) -> list[str]:
    elements = []
    for index, fault in enumerate(fault for fault in faults if fault["time_s"] is not None):
        x = axes.get_x(fault["time_s"])
        width = axes.get_x(fault["time_s"] + (fault["duration_s"] or 0)) - x
        label_y = TOP - 6 - 14 * (index % 2)
        label = f"{fault['action']} {fault['role'] or 'zone'}".replace("_", " ")
        elements.append(f'<path d="M{x:.1f} {TOP}h{width:.1f}V{BOTTOM}H{x:.1f}z" opacity="0.05"/>')
        elements.append(f'<path d="M{x:.1f} {label_y + 3}V{BOTTOM}" stroke="#777" stroke-dasharray="3 3"/>')
        label_x = min(x, WIDTH - CHARACTER_WIDTH * len(label) / 2)
        elements.append(draw_text(label_x, label_y, label, 'text-anchor="middle" font-size="11"'))
    return elements


def draw_series(axes: Axes, points: list[dict[str, float]], key: str, colour: str) -> str:
    commands = []
    previous_time_s = -math.inf
    for point in points:
        command = "L" if point["time_s"] - previous_time_s <= MAX_POINT_DISTANCE_S else "M"
        commands.append(f"{command}{axes.get_x(point['time_s']):.1f} {axes.get_y(point[key]):.1f}")
        previous_time_s = point["time_s"]
    return f'<path d="{"".join(commands)}" fill="none" stroke="{colour}" stroke-width="1.2"/>'


def render_svg(timeline: dict[str, Any]) -> str:
    points = timeline["points"]
    if not points:
        raise ValueError("the timeline has no points")
    max_delay_ms = max(10, *(point["added_delay_max_ms"] for point in points))
    axes = Axes(max(points[-1]["time_s"], 1), math.ceil(math.log10(max_delay_ms)))
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="12">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        draw_text(LEFT, 24, f"{timeline['name']}: added delay per 100 ms, all viewers", 'font-size="15"'),
        *draw_axes(axes),
        *draw_faults(axes, timeline["faults"]),
    ]
    for index, (statistic, label, colour) in enumerate(SERIES):
        elements.append(draw_series(axes, points, f"added_delay_{statistic}_ms", colour))
        elements.append(draw_text(LEFT + 90 * index, HEIGHT - 8, f"\u2014 {label}", f'fill="{colour}"'))
    return "\n".join([*elements, "</svg>", ""])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path, help="JSON file written by --timeline")
    parser.add_argument("output", type=Path, help="SVG file to write")
    arguments = parser.parse_args()
    try:
        svg = render_svg(json.loads(arguments.timeline.read_text(encoding="utf-8")))
        arguments.output.write_text(svg, encoding="utf-8")
    except (KeyError, TypeError) as error:
        sys.exit(f"{arguments.timeline} is not a timeline: {error!r}")
    except (OSError, ValueError) as error:
        sys.exit(f"cannot plot {arguments.timeline}: {error}")


if __name__ == "__main__":
    main()
