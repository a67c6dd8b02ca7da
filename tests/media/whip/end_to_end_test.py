"""Publishes over WHIP to a cluster of processes, from the go-live page and from ffmpeg, and checks its HLS.

Usage: end_to_end_test.py TRACKSPLIT [UNITTEST_ARGUMENT...]
It needs root, for a network namespace. The tests with ffmpeg need version 8 or later at the path WHIP_FFMPEG.
With OUTPUT_DIRECTORY set, the tests save logs and pictures of the page there.
"""

import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path

from browsers import Chromium, wait_for_page
from hls_viewer import HlsViewer
from local_cluster import LocalCluster, wait_until
from lossy_link import LossyLink, enter_network_namespace, run_ip_commands

SOURCE_DIRECTORY = Path(__file__).parent
MAX_SKEW_S = 0.04
MAX_RECONNECT_S = 2
# Chromium on Linux waits this long before it uses a new address.
INTERFACE_UPDATE_DELAY_S = 2
MAX_AUDIO_MBPS = 0.16
LONG_SHOW_S = float(os.environ.get("LONG_SHOW_S", 600))
OUTPUT_DIRECTORY = os.environ.get("OUTPUT_DIRECTORY")
STATE = "document.body.dataset.state"
DETAIL = "document.getElementById('detail').textContent"
# Detailed enough to need the encoder's full bitrate.
CAMERA_SOURCE = "testsrc2=s=1280x720:r=30,noise=alls=4:allf=t"
TIMED_VIDEO_SOURCE = ("color=s=320x180:r=30,format=yuv420p,geq=lum='16+219*mod(T,1)':cb=128:cr=128[patch];"
                      "testsrc2=s=1280x720:r=30[scene];[scene][patch]overlay")
TIMED_AUDIO_SOURCE = "aevalsrc='0.7*sin(12000*t)*between(mod(t,1),0.5,0.6)':s=48000"
WITHOUT_H264_SCRIPT = """{
  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (track, options) {
    addTransceiver.call(this, track, options).setCodecPreferences(
      RTCRtpReceiver.getCapabilities(track.kind).codecs.filter((codec) => codec.mimeType != 'video/H264'));
  };
}"""
RECORD_STATES_SCRIPT = """window.states = [];
new MutationObserver(() => {
  const { state } = document.body.dataset;
  if (state != states.at(-1)?.[0]) states.push([state, Date.now() / 1000]);
}).observe(document.body, { attributes: true })"""


def fetch_status(url: str) -> int:
    try:
        with urllib.request.urlopen(url) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code


class WhipTest(unittest.TestCase):
    program = ""
    uses_loopback = True

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))

    def start_cluster(self, *arguments: str) -> None:
        self.cluster = LocalCluster(self.program, f"--config={SOURCE_DIRECTORY}/light_pipeline.toml",
                                    f"--data-directory={self.directory}/cluster", *arguments)
        self.addCleanup(self.save_logs)
        self.addCleanup(self.cluster.close)
        self.whip_address = self.cluster.get_addresses("whip")["ingest-0"]

    def save_logs(self) -> None:
        for path in [*self.directory.glob("*.log"), *self.directory.glob("cluster/*.log")]:
            if OUTPUT_DIRECTORY:
                shutil.copy(path, OUTPUT_DIRECTORY)

    def add_lossy_link(self, loss_probability: float) -> LossyLink:
        ports = [int(address.split(":")[1]) for address in self.cluster.get_addresses("whip").values()]
        link = LossyLink(ports, 0.08, loss_probability)
        self.addCleanup(link.close)
        return link

    def open_page(self, *scripts: str, query: str = "channel=show",
                  has_detailed_camera: bool = False) -> None:
        flags = ["--use-fake-device-for-media-stream=fps=30", "--use-fake-ui-for-media-stream",
                 "--autoplay-policy=no-user-gesture-required"]
        if self.uses_loopback:
            flags.append("--allow-loopback-in-peer-connection")
        if has_detailed_camera:
            subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", CAMERA_SOURCE, "-t", "1",
                            "-pix_fmt", "yuv420p", self.directory / "camera.y4m"], check=True)
            flags.append(f"--use-file-for-fake-video-capture={self.directory}/camera.y4m")
        self.browser = Chromium(self.directory / "profile", *flags)
        self.addCleanup(self.browser.close)
        self.browser.call_method("Page.enable")
        self.browser.call_method("Emulation.setDeviceMetricsOverride", width=390, height=700,
                                 deviceScaleFactor=1, mobile=True)
        for script in scripts:
            self.browser.call_method("Page.addScriptToEvaluateOnNewDocument", source=script)
        self.browser.open_page(f"http://{self.whip_address}/?{query}")
        wait_for_page(self.browser, "document.getElementById('preview').videoWidth")
        self.browser.evaluate_expression(RECORD_STATES_SCRIPT)

    def press_button(self) -> None:
        self.browser.evaluate_expression("document.getElementById('start').click()", has_gesture=True)

    def wait_for_state(self, state: str) -> None:
        wait_for_page(self.browser, f"{STATE} == '{state}' && {DETAIL}")
        if OUTPUT_DIRECTORY:
            Path(OUTPUT_DIRECTORY, f"{state}.png").write_bytes(self.browser.take_screenshot())

    def start_ffmpeg(self, duration_s: float, *arguments: str) -> "subprocess.Popen[bytes]":
        encoder = subprocess.Popen([
            os.environ["WHIP_FFMPEG"], "-nostdin", "-v", "error", "-re", "-f", "lavfi",
            "-i", TIMED_VIDEO_SOURCE, "-re", "-f", "lavfi", "-i", TIMED_AUDIO_SOURCE, "-t", str(duration_s),
            "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-threads", "1",
            "-b:v", "2400k", "-g", "60", "-c:a", "libopus", "-ac", "2", *arguments,
            "-f", "whip", f"http://{self.whip_address}/live/show/whip"])
        self.addCleanup(encoder.wait)
        self.addCleanup(encoder.kill)
        return encoder

    def start_viewer(self) -> None:
        url = f"http://{self.cluster.get_addresses('http')['edge-0']}/live/show/index.m3u8"
        wait_until(lambda: fetch_status(url) == 200, "the playlist")
        self.viewer = HlsViewer(url, self.directory)
        self.addCleanup(self.viewer.close)

    def watch_further(self, duration_s: float) -> None:
        """The viewer's ffmpeg would exit at the end of the incarnation."""
        end_s = self.viewer.get_duration_s() + duration_s
        time.sleep(duration_s)
        wait_until(lambda: self.viewer.has_ended() or self.viewer.get_duration_s() >= end_s, "pictures")
        self.assertFalse(self.viewer.has_ended())

    def measure_input_mbps(self) -> float:
        """Returns the bitrate that the gateway publishes in the next seconds, less that of the audio."""
        def fetch_byte_count() -> float:
            address = self.cluster.get_addresses("metrics")["ingest-0"]
            with urllib.request.urlopen(f"http://{address}/metrics") as response:
                return float(re.findall(r"\n\w+_payload_byte\S* (\S+)", response.read().decode())[0])

        start_byte_count, start_time_s = fetch_byte_count(), time.monotonic()
        time.sleep(8)
        mbps = 8e-6 * (fetch_byte_count() - start_byte_count) / (time.monotonic() - start_time_s)
        mbps -= MAX_AUDIO_MBPS
        print(f"{self.id()}: video_mbps={mbps:.2f}")
        return mbps

    def check_output(self, min_frame_rate: float, max_interval_s: float, timed_duration_s: float = 0) -> None:
        intervals_s = self.viewer.list_intervals_s()
        skews_s = self.viewer.list_skews_s() if timed_duration_s else [0]
        print(f"{self.id()}: duration_s={sum(intervals_s):.0f} "
              f"frame_rate={1 / statistics.mean(intervals_s):.1f} "
              f"max_interval_ms={1000 * max(intervals_s):.0f} beep_count={len(skews_s)} "
              f"skew_ms: min={1000 * min(skews_s):.0f} median={1000 * statistics.median(skews_s):.0f} "
              f"max={1000 * max(skews_s):.0f}")
        self.assertEqual(self.viewer.list_decoder_errors(), [])
        self.assertGreater(min(intervals_s), 0)
        self.assertLess(max(intervals_s), max_interval_s)
        self.assertGreater(1 / statistics.mean(intervals_s), min_frame_rate)
        self.assertGreater(len(skews_s), 0.9 * timed_duration_s)
        self.assertLess(max(-min(skews_s), max(skews_s)), MAX_SKEW_S)

    def interrupt_show(self, interrupt: Callable[[], None]) -> float:
        """Returns the time until the page is live again."""
        self.open_page()
        self.press_button()
        self.start_viewer()
        self.watch_further(3)
        self.wait_for_state("live")
        failure_time_s = time.time()
        interrupt()
        self.watch_further(6)
        self.wait_for_state("live")
        self.assertTrue(self.viewer.list_beep_times_s())
        states = self.browser.evaluate_expression("states")
        return min(float(time_s) - failure_time_s
                   for state, time_s in states if state == "live" and time_s > failure_time_s)

    def fail_ingest(self, signal_number: int, is_distant: bool = False) -> float:
        self.start_cluster("--ingests=2")
        if is_distant:
            self.add_lossy_link(0)
        return self.interrupt_show(lambda: self.cluster.signal_node("ingest-0", signal_number))

    def test_brief_show(self) -> None:
        """Has no limit on any time, so that it passes on a busy machine."""
        self.fail_ingest(signal.SIGKILL)
        self.press_button()
        wait_until(self.viewer.has_ended, "the end of the channel")
        self.assertEqual(self.viewer.list_decoder_errors(), [])
        self.assertGreater(min(self.viewer.list_intervals_s()), 0)

    def check_reconnect(self, reconnect_s: float, max_reconnect_s: float = MAX_RECONNECT_S) -> None:
        print(f"{self.id()}: reconnect_s={reconnect_s:.2f}")
        self.assertLess(reconnect_s, max_reconnect_s)
        self.check_output(min_frame_rate=15, max_interval_s=max_reconnect_s)

    def test_killed_ingest(self) -> None:
        self.check_reconnect(self.fail_ingest(signal.SIGKILL))

    def test_frozen_ingest(self) -> None:
        self.check_reconnect(self.fail_ingest(signal.SIGSTOP))

    def test_drained_ingest(self) -> None:
        self.check_reconnect(self.fail_ingest(signal.SIGTERM))

    def test_killed_distant_ingest(self) -> None:
        self.check_reconnect(self.fail_ingest(signal.SIGKILL, is_distant=True))

    def test_changed_address(self) -> None:
        self.start_cluster()
        run_ip_commands("link add wifi type veth peer mobile", "link set wifi up", "link set mobile up",
                        "address add 192.0.2.1/24 dev wifi")
        self.addCleanup(run_ip_commands, "link delete wifi")
        self.uses_loopback = False
        reconnect_s = self.interrupt_show(lambda: run_ip_commands(
            "address delete 192.0.2.1/24 dev wifi", "address add 198.51.100.1/24 dev mobile"))
        self.check_reconnect(reconnect_s, INTERFACE_UPDATE_DELAY_S + MAX_RECONNECT_S)

    def test_refusal(self) -> None:
        self.start_cluster()
        self.open_page(query="channel=show&pipeline=missing")
        self.press_button()
        self.wait_for_state("refused")
        self.assertIn("missing", self.browser.evaluate_expression(DETAIL))

    def run_timed_page(self, duration_s: float, *scripts: str) -> None:
        self.open_page((SOURCE_DIRECTORY / "timed_source.js").read_text(), *scripts, has_detailed_camera=True)
        self.press_button()
        self.start_viewer()
        self.watch_further(duration_s)
        self.wait_for_state("live")

    def test_long_page_show(self) -> None:
        self.start_cluster()
        self.run_timed_page(LONG_SHOW_S)
        self.check_output(min_frame_rate=25, max_interval_s=0.5, timed_duration_s=LONG_SHOW_S)
        self.assertEqual(self.viewer.list_pictures()[-1].height, 720)
        self.assertGreater(self.measure_input_mbps(), 2)

    def test_page_with_loss(self) -> None:
        self.start_cluster()
        self.add_lossy_link(0.05)
        self.run_timed_page(60)
        self.check_output(min_frame_rate=25, max_interval_s=1, timed_duration_s=60)
        self.assertGreater(self.measure_input_mbps(), 1)

    def test_vp8(self) -> None:
        self.start_cluster()
        self.run_timed_page(20, WITHOUT_H264_SCRIPT)
        self.check_output(min_frame_rate=20, max_interval_s=0.5, timed_duration_s=20)

    def check_ffmpeg_show(self, duration_s: float, max_interval_s: float, *arguments: str) -> None:
        encoder = self.start_ffmpeg(duration_s, *arguments)
        self.start_viewer()
        self.assertGreater(self.measure_input_mbps(), 2)
        self.assertEqual(encoder.wait(), 0)
        wait_until(self.viewer.has_ended, "the end of the channel")
        self.check_output(min_frame_rate=29, max_interval_s=max_interval_s, timed_duration_s=duration_s - 3)

    def test_long_ffmpeg_show(self) -> None:
        self.start_cluster()
        self.check_ffmpeg_show(LONG_SHOW_S, 0.05)

    def test_ffmpeg_as_dtls_client(self) -> None:
        self.start_cluster()
        self.check_ffmpeg_show(15, 0.05, "-whip_flags", "dtls_active")

    def test_ffmpeg_with_loss(self) -> None:
        self.start_cluster()
        self.add_lossy_link(0.05)
        self.check_ffmpeg_show(60, 1)


if __name__ == "__main__":
    enter_network_namespace()
    WhipTest.program = sys.argv.pop(1)
    unittest.main()
