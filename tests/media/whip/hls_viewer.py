"""Plays a channel's HLS output with ffmpeg, and measures its pictures and beeps."""

import bisect
import math
import re
import statistics
import subprocess
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

# The patch in the top left corner of a timed source rises from 16 to 235 in the course of each second.
VIDEO_FILTER = ("showinfo=checksum=0,crop=iw/8:ih/8:0:0,scale=2:2,signalstats,"
                "metadata=print:key=lavfi.signalstats.YAVG")
BEEP_PHASE_S = 0.5
PHASE_WINDOW_S = 0.3
# One step of the luma is 4.6 ms.
MAX_REPEATED_PHASE_S = 0.007


class Picture(NamedTuple):
    time_s: float
    height: int
    phase_s: float


class HlsViewer:
    def __init__(self, url: str, directory: Path) -> None:
        self._log_path = directory / "viewer.log"
        with self._log_path.open("w") as log:
            self._process = subprocess.Popen(
                ["ffmpeg", "-nostdin", "-nostats", "-y", "-copyts", "-threads", "1", "-live_start_index", "0",
                 "-i", url, "-map", "0:v:0", "-map", "0:a:0", "-vf", VIDEO_FILTER, "-fps_mode", "passthrough",
                 "-af", "silencedetect=noise=0.05:duration=0.3", "-f", "null", "-"], stderr=log)

    def has_ended(self) -> bool:
        return self._process.poll() is not None

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def list_pictures(self) -> list[Picture]:
        log = self._log_path.read_text()
        frames = re.findall(r" n: *\d+ pts: *(\d+) .* s:\d+x(\d+)", log)
        lumas = re.findall(r"YAVG=([\d.]+)\n", log)
        time_base = re.search(r"config in time_base: 1/(\d+)", log)
        return [Picture(int(timestamp) / int(time_base[1]), int(height), (float(luma) - 16) / 219)
                for (timestamp, height), luma in zip(frames, lumas) if time_base]

    def list_decoder_errors(self) -> list[str]:
        return re.findall(r"^\[(?:h264|aac) @.*(?:error|missing|invalid|concealing).*",
                          self._log_path.read_text(), re.MULTILINE | re.IGNORECASE)

    def list_beep_times_s(self) -> list[float]:
        """The end of the audio also ends a silence, but none follows that."""
        log = self._log_path.read_text().rpartition("silence_start")[0]
        return [float(time) for time in re.findall(r"silence_end: ([\d.]+)", log)]

    def get_duration_s(self) -> float:
        pictures = self.list_pictures()
        return pictures[-1].time_s - pictures[0].time_s if pictures else 0

    def list_intervals_s(self) -> list[float]:
        return [later.time_s - earlier.time_s for earlier, later in pairwise(self.list_pictures())]

    def list_new_pictures(self) -> list[Picture]:
        """Omits the repeated pictures of a timed source, which fill a freeze."""
        return [later for earlier, later in pairwise(self.list_pictures())
                if abs(later.phase_s - earlier.phase_s) > MAX_REPEATED_PHASE_S]

    def measure_max_freeze_s(self) -> float:
        return max(later.time_s - earlier.time_s for earlier, later in pairwise(self.list_new_pictures()))

    def list_skews_s(self) -> list[float]:
        """Returns by how much each beep of a timed source follows its moment in the video."""
        pictures = self.list_new_pictures()
        times_s = [picture.time_s for picture in pictures]
        skews_s = []
        for beep_time_s in self.list_beep_times_s():
            start, end = (bisect.bisect(times_s, beep_time_s + sign * PHASE_WINDOW_S) for sign in (-1, 1))
            if end - start >= 3:
                skews_s.append(statistics.median(
                    math.remainder(picture.phase_s + beep_time_s - picture.time_s - BEEP_PHASE_S, 1)
                    for picture in pictures[start:end]))
        return skews_s
