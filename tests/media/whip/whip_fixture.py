"""Runs a cluster, the go-live page, ffmpeg as a WHIP encoder, and a viewer."""

import os
import re
import shutil
import ssl
import statistics
import subprocess
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from browsers import Chromium, wait_for_page
from hls_viewer import HlsViewer
from local_cluster import LocalCluster, wait_until
from lossy_link import LossyLink

SOURCE_DIRECTORY = Path(__file__).parent
MAX_SKEW_S = 0.04
MAX_AUDIO_MBPS = 0.16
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


def list_encoding_arguments(duration_s: float) -> list[str]:
    return ["-nostdin", "-v", "error", "-re", "-f", "lavfi", "-i", TIMED_VIDEO_SOURCE,
            "-re", "-f", "lavfi", "-i", TIMED_AUDIO_SOURCE, "-t", str(duration_s),
            "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-threads", "1",
            "-b:v", "2400k", "-g", "60", "-c:a", "libopus", "-ac", "2"]


def fetch_status(url: str) -> int:
    try:
        with urllib.request.urlopen(url, context=ssl._create_unverified_context()) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code


class WhipFixture(unittest.TestCase):
    program = ""
    scheme = "http"
    uses_loopback = True

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))

    def start_cluster(self, *arguments: str, has_default_pipeline: bool = False) -> None:
        if not has_default_pipeline:
            arguments += (f"--config={SOURCE_DIRECTORY}/light_pipeline.toml",)
        self.cluster = LocalCluster(self.program, f"--data-directory={self.directory}/cluster", *arguments)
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
                  has_detailed_camera: bool = False, device_flags: Sequence[str] = ()) -> None:
        flags = ["--use-fake-device-for-media-stream=fps=30", "--use-fake-ui-for-media-stream",
                 "--autoplay-policy=no-user-gesture-required", "--ignore-certificate-errors", *device_flags]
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
        self.browser.open_page(f"{self.scheme}://{self.whip_address}/?{query}")
        wait_for_page(self.browser, "document.getElementById('preview').videoWidth")
        self.browser.evaluate_expression(RECORD_STATES_SCRIPT)

    def press_button(self) -> None:
        self.browser.evaluate_expression("document.getElementById('start').click()", has_gesture=True)

    def wait_for_state(self, state: str) -> None:
        wait_for_page(self.browser, f"{STATE} == '{state}' && {DETAIL}")
        if OUTPUT_DIRECTORY:
            Path(OUTPUT_DIRECTORY, f"{state}.png").write_bytes(self.browser.take_screenshot())

    def start_ffmpeg(self, *arguments: str) -> "subprocess.Popen[bytes]":
        encoder = subprocess.Popen([os.environ["WHIP_FFMPEG"], *arguments, "-f", "whip",
                                    f"{self.scheme}://{self.whip_address}/live/show/whip"])
        self.addCleanup(encoder.wait)
        self.addCleanup(encoder.kill)
        return encoder

    def start_viewer(self) -> None:
        url = f"{self.scheme}://{self.cluster.get_addresses('http')['edge-0']}/live/show/index.m3u8"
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
