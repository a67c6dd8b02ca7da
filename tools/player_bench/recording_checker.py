"""Compares a recording of make_numbered_clip's clip with what was published."""

import re
import subprocess
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from recorded_show import FRAME_RATE, read_audio_samples, read_frame_numbers

MAX_AUDIO_DURATION_ERROR_S = 0.15
# The time of day is that of the ingest's clock at the first unit.
MAX_DATE_ERROR_S = 2


class Broadcast(NamedTuple):
    duration_s: int
    languages: list[str]
    # The timestamp in microseconds of each confirmed cue, by its id.
    cues: dict[str, int]


class Violation(NamedTuple):
    kind: str
    detail: str


def check_frames(numbers: list[int], frame_count: int) -> list[Violation]:
    counts = Counter(numbers)
    details = {"missing_frame": [number for number in range(frame_count) if number not in counts],
               "duplicate_frame": [number for number, count in counts.items() if count > 1 and number >= 0],
               "unexpected_frame": [number for number in counts if number not in range(frame_count)],
               "reordered_frame": [second for first, second in pairwise(numbers) if 0 <= second < first]}
    return [Violation(kind, f"count={len(items)} first={items[0]}")
            for kind, items in details.items() if items]


def check_cues(playlist: str, confirmed: dict[str, int]) -> list[Violation]:
    listed = re.findall(r'X-CUE-ID="(\w+)",X-AT-US="(-?\d+)"', playlist)
    counts = Counter(cue_id for cue_id, _ in listed)
    return [*(Violation("missing_cue", cue_id) for cue_id in confirmed if cue_id not in counts),
            *(Violation("duplicate_cue", cue_id) for cue_id, count in counts.items() if count > 1),
            *(Violation("mistimed_cue", cue_id) for cue_id, at_us in listed
              if confirmed.get(cue_id, int(at_us)) != int(at_us))]


def check_dates(playlist: str) -> list[Violation]:
    segments = [(datetime.fromisoformat(date).timestamp(), float(duration_s)) for date, duration_s
                in re.findall(r"#EXT-X-PROGRAM-DATE-TIME:(\S+)\n#EXTINF:([\d.]+)", playlist)]
    return [Violation("wrong_date", f"step_s={next_time - time - duration_s:.1f}")
            for (time, duration_s), (next_time, _) in pairwise(segments)
            if abs(next_time - time - duration_s) > MAX_DATE_ERROR_S]


def check_recording(directory: Path, broadcast: Broadcast) -> list[Violation]:
    """Decodes the best video and the audio of each language in `directory`."""
    try:
        playlist = directory / "video/playlist.m3u8"
        violations = [*check_frames(read_frame_numbers(str(playlist)), broadcast.duration_s * FRAME_RATE),
                      *check_cues(playlist.read_text(), broadcast.cues), *check_dates(playlist.read_text())]
        for language in broadcast.languages:
            path = f"audio-{language}/playlist.m3u8"
            duration_s = len(read_audio_samples(str(directory / path))) / 8000
            if (abs(duration_s - broadcast.duration_s) > MAX_AUDIO_DURATION_ERROR_S
                    or path not in (directory / "index.m3u8").read_text()):
                violations.append(Violation("missing_audio", f"{language=} {duration_s=:.2f}"))
        return violations
    except (OSError, subprocess.CalledProcessError) as error:
        return [Violation("undecodable_recording", str(error))]
