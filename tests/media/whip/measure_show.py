"""Measures the time from "Go live" to a viewer's first picture, and the cores of each role and program.

Usage: measure_show.py TRACKSPLIT [UNITTEST_ARGUMENT...], with the environment of end_to_end_test.py.
"""

import os
import subprocess
import sys
import time
import unittest
from collections import Counter
from contextlib import suppress
from pathlib import Path

from browsers import Chromium, wait_for_page
from host_show import make_device_flags
from lossy_link import enter_network_namespace
from whip_fixture import DETAIL, OUTPUT_DIRECTORY, WITHOUT_H264_SCRIPT, WhipFixture, list_encoding_arguments

CPU_INTERVAL_S = 24
# Linux's encoding of a process's CPU clock, as clock_getcpuclockid returns it.
SCHEDULER_CLOCK = 2
BACKUP_COUNT = int(os.environ.get("BACKUP_COUNT", 20))
FIRST_PICTURE_SCRIPT = """document.querySelector('video').requestVideoFrameCallback(() => {
  window.firstPictureTime = Date.now() / 1000;
})"""


def read_cpu_times_ns(process_id: int) -> Counter[str]:
    """Returns the times of the process and of its children, by name."""
    times_ns: Counter[str] = Counter()
    name = Path(f"/proc/{process_id}/exe").readlink().name
    # Unlike the threads' own counters, this clock includes those that have exited.
    times_ns[name] = time.clock_gettime_ns(~process_id << 3 | SCHEDULER_CLOCK)
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            for child_id in (task / "children").read_text().split():
                times_ns.update(read_cpu_times_ns(int(child_id)))
    return times_ns


class ShowMeasurement(WhipFixture):
    def read_role_times_ns(self) -> Counter[str]:
        return sum((Counter({f"{node.rpartition('-')[0]}/{name}": time_ns
                             for name, time_ns in read_cpu_times_ns(process_id).items()})
                    for node, process_id in self.cluster.process_ids.items()), Counter())

    def measure_cores(self) -> dict[str, float]:
        start_times_ns = self.read_role_times_ns()
        time.sleep(CPU_INTERVAL_S)
        return {name: round(time_ns / 1e9 / CPU_INTERVAL_S, 4)
                for name, time_ns in (self.read_role_times_ns() - start_times_ns).items()}

    def measure_page(self, *scripts: str) -> None:
        self.start_cluster(has_default_pipeline=True)
        print(f"{self.id()}: idle cores={self.measure_cores()}")
        self.open_page(*scripts, device_flags=make_device_flags(self.directory))
        viewer = Chromium(self.directory / "viewer", "--autoplay-policy=no-user-gesture-required")
        self.addCleanup(viewer.close)
        viewer.open_page(f"http://{self.cluster.get_addresses('http')['edge-0']}/?channel=show")
        wait_for_page(viewer, FIRST_PICTURE_SCRIPT)
        start_time_s = time.time()
        self.press_button()
        first_picture_s = wait_for_page(viewer, "window.firstPictureTime") - start_time_s
        live_s = dict(self.browser.evaluate_expression("states"))["live"] - start_time_s
        # The translators start with the first sentence.
        time.sleep(10)
        print(f"{self.id()}: {live_s=:.2f} {first_picture_s=:.2f} cores={self.measure_cores()}")
        print(f"{self.id()}: sender: {self.browser.evaluate_expression(DETAIL)}")
        if OUTPUT_DIRECTORY:
            Path(OUTPUT_DIRECTORY, "viewer.png").write_bytes(viewer.take_screenshot())

    def test_h264(self) -> None:
        self.measure_page()

    def test_vp8(self) -> None:
        self.measure_page(WITHOUT_H264_SCRIPT)

    def test_many_sessions(self) -> None:
        """The further sessions are backups, which cost the ingest nearly as much and need no processor."""
        self.start_cluster()
        clip_path = self.directory / "clip.mkv"
        subprocess.run([os.environ["WHIP_FFMPEG"], *list_encoding_arguments(60), clip_path],
                       check=True)
        arguments = ["-nostdin", "-v", "fatal", "-re", "-i", str(clip_path), "-c", "copy"]
        self.start_ffmpeg(*arguments)
        self.start_viewer()
        for _ in range(BACKUP_COUNT):
            self.start_ffmpeg(*arguments)
            time.sleep(0.1)
        self.watch_further(5)
        print(f"{self.id()}: session_count={BACKUP_COUNT + 1} cores={self.measure_cores()}")
        self.check_output(min_frame_rate=29, max_interval_s=0.05, timed_duration_s=5)


if __name__ == "__main__":
    enter_network_namespace()
    ShowMeasurement.program = sys.argv.pop(1)
    unittest.main()
