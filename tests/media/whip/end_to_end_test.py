"""Publishes over WHIP to a cluster of processes, from the go-live page and from ffmpeg, and checks its HLS.

Usage: end_to_end_test.py TRACKSPLIT [UNITTEST_ARGUMENT...]
It needs root, for a network namespace. The tests with ffmpeg need version 8 or later at the path WHIP_FFMPEG.
With OUTPUT_DIRECTORY set, the tests save logs and pictures of the page there.
"""

import json
import math
import os
import signal
import subprocess
import sys
import time
import unittest
import urllib.request
from collections.abc import Callable
from typing import NamedTuple

from local_cluster import wait_until
from lossy_link import enter_network_namespace, run_ip_commands
from whip_fixture import DETAIL, SOURCE_DIRECTORY, WITHOUT_H264_SCRIPT, WhipFixture, list_encoding_arguments

MAX_RECONNECT_S = 2
# Chromium on Linux waits this long before it uses a new address.
INTERFACE_UPDATE_DELAY_S = 2
LONG_SHOW_S = float(os.environ.get("LONG_SHOW_S", 600))
EXPOSE_SESSION_SCRIPT = """{
  const { RTCPeerConnection: Connection, fetch } = window;
  window.RTCPeerConnection = function (options) { return window.connection = new Connection(options); };
  window.fetch = async (...values) => {
    const response = await fetch(...values);
    window.sessionUrl ??= response.headers.get('Location');
    return response;
  };
}"""
# The page itself reconnects with a new session.
RESTART_ICE_SCRIPT = """(async () => {
  const listCredentials = (sdp) => [/a=ice-ufrag:.*/, /a=ice-pwd:.*/].map((line) => sdp.match(line)[0]);
  await connection.setLocalDescription(await connection.createOffer({ iceRestart: true }));
  const response = await fetch(sessionUrl, {
    method: 'PATCH', headers: { 'Content-Type': 'application/trickle-ice-sdpfrag', 'If-Match': '"*"' },
    body: listCredentials(connection.localDescription.sdp).join('\\r\\n'),
  });
  const [fragment, password] = listCredentials(await response.text());
  const { sdp } = connection.remoteDescription;
  await connection.setRemoteDescription({
    type: 'answer', sdp: sdp.replace(/a=ice-ufrag:.*/g, fragment).replace(/a=ice-pwd:.*/g, password),
  });
  return response.status;
})()"""
LOCAL_PORT = "connection.getSenders()[0].transport.iceTransport.getSelectedCandidatePair().local.port"


class Interruption(NamedTuple):
    # Until the page is live again.
    reconnect_s: float
    # In wall-clock time. The output's timestamps continue without it.
    viewer_gap_s: float


def fetch_header(url: str, name: str) -> str:
    with urllib.request.urlopen(url) as response:
        return str(response.headers.get(name, ""))


class WhipTest(WhipFixture):
    def interrupt_show(self, interrupt: Callable[[], None]) -> Interruption:
        self.open_page()
        self.press_button()
        self.start_viewer()
        native_viewer = self.enterContext(subprocess.Popen(
            [self.program, "watch", "show", "--json", "--languages=en",
             f"--edges={self.cluster.list_client_addresses('edge')[0]}"], stdout=subprocess.PIPE))
        self.addCleanup(native_viewer.kill)
        self.watch_further(3)
        self.wait_for_state("live")
        failure_time_s = time.time()
        interrupt()
        self.watch_further(6)
        self.wait_for_state("live")
        self.assertTrue(self.viewer.list_beep_times_s())
        native_viewer.terminate()
        reports = [json.loads(line) for line in native_viewer.communicate()[0].splitlines()]
        live_times_s = [time_s for state, time_s in self.browser.evaluate_expression("states")
                        if state == "live" and time_s > failure_time_s]
        return Interruption(reconnect_s=min(live_times_s, default=math.inf) - failure_time_s,
                            viewer_gap_s=max(report["gap_ms"] for report in reports) / 1000)

    def fail_ingest(self, signal_number: int, is_distant: bool = False) -> Interruption:
        self.start_cluster("--ingests=2")
        wait_until(lambda: fetch_header(f"http://{self.whip_address}/live/show/whip", "Link"), "an alternate")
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

    def check_reconnect(self, interruption: Interruption, max_reconnect_s: float = MAX_RECONNECT_S) -> None:
        print(f"{self.id()}: {interruption}")
        self.assertLess(max(interruption), max_reconnect_s)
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
        interruption = self.interrupt_show(lambda: run_ip_commands(
            "address delete 192.0.2.1/24 dev wifi", "address add 198.51.100.1/24 dev mobile"))
        self.check_reconnect(interruption, INTERFACE_UPDATE_DELAY_S + MAX_RECONNECT_S)

    def test_refusal(self) -> None:
        self.start_cluster()
        self.open_page(query="channel=show&pipeline=missing")
        self.press_button()
        self.wait_for_state("refused")
        self.assertIn("missing", self.browser.evaluate_expression(DETAIL))

    def test_token_over_https(self) -> None:
        keys_path = self.directory / "keys"
        subprocess.check_output(
            [self.program, "credentials", f"--authority={self.directory}/ca", f"--output={keys_path}"])
        token = subprocess.check_output(
            [self.program, "token", "publish", "show", f"--credentials={keys_path}"], text=True)
        self.scheme = "https"
        self.start_cluster(f"--credentials={keys_path}")
        self.open_page(query=f"channel=other#token={token.strip()}")
        self.press_button()
        self.wait_for_state("refused")
        self.browser.evaluate_expression("document.getElementById('channel').value = 'show'")
        self.press_button()
        self.start_viewer()
        self.watch_further(2)

    def test_ice_restart(self) -> None:
        self.start_cluster()
        self.open_page(EXPOSE_SESSION_SCRIPT)
        self.press_button()
        self.start_viewer()
        first_port = self.browser.evaluate_expression(LOCAL_PORT)
        self.assertEqual(self.browser.evaluate_expression(RESTART_ICE_SCRIPT), 200)
        self.watch_further(8)
        self.assertNotEqual(self.browser.evaluate_expression(LOCAL_PORT), first_port)
        self.assertNotIn("reconnecting", dict(self.browser.evaluate_expression("states")))
        self.check_output(min_frame_rate=15, max_interval_s=0.5)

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

    def test_slow_link(self) -> None:
        self.start_cluster()
        link = self.add_lossy_link(0)
        self.run_timed_page(10)
        link.rate_bps.value = 700e3
        self.watch_further(20)
        self.assertAlmostEqual(self.measure_input_mbps(), 0.5, delta=0.2)
        link.rate_bps.value = 10e6
        self.watch_further(30)
        self.assertGreater(self.measure_input_mbps(), 1.5)
        self.check_output(min_frame_rate=20, max_interval_s=MAX_RECONNECT_S, timed_duration_s=60)
        freeze_s = self.viewer.measure_max_freeze_s()
        print(f"{self.id()}: {freeze_s=:.2f}")
        self.assertLess(freeze_s, MAX_RECONNECT_S)

    def test_vp8(self) -> None:
        self.start_cluster()
        self.run_timed_page(20, WITHOUT_H264_SCRIPT)
        self.check_output(min_frame_rate=20, max_interval_s=0.5, timed_duration_s=20)

    def check_ffmpeg_show(self, duration_s: float, max_interval_s: float, *arguments: str) -> None:
        encoder = self.start_ffmpeg(*list_encoding_arguments(duration_s), *arguments)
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
        """As the DTLS server, ffmpeg 9 hangs if its last flight is lost, instead of repeating it."""
        self.start_cluster()
        self.add_lossy_link(0.05)
        self.check_ffmpeg_show(60, 1, "-whip_flags", "dtls_active")


if __name__ == "__main__":
    enter_network_namespace()
    WhipTest.program = sys.argv.pop(1)
    unittest.main()
