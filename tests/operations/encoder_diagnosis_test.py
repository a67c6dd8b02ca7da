"""What `channel inspect` says about real encoders."""

import signal
import subprocess
import unittest

from local_cluster import wait_until
from operated_cluster import ClusterTestCase

SLATE = "color=black:s=320x180:r=10,drawgrid=w=37:h=23:color=white"


class EncoderDiagnosisTest(ClusterTestCase):
    def start_encoder(self, channel: str, source: str, preset: str) -> subprocess.Popen[bytes]:
        return self.start_process(
            "ffmpeg", "-v", "fatal", "-re", "-f", "lavfi", "-i", source, "-f", "lavfi", "-i", "sine",
            "-c:v", "libx264", "-preset", preset, "-tune", "zerolatency", "-g", "10", "-c:a", "aac",
            "-f", "flv", f"rtmp://{self.cluster.get_addresses('rtmp')['ingest-0']}/live/{channel}")

    def test_black_picture_and_lost_uplink(self) -> None:
        # Under ThreadSanitizer, two audio processors have no capacity for a third channel.
        self.start_cluster("--audio-processors=4")
        # The presets differ in their entropy coding.
        self.start_encoder("slate", SLATE, "veryfast")
        for preset in ("ultrafast", "veryfast"):
            encoder = self.start_encoder(preset, "color=black:s=320x180:r=10", preset)
            detail = self.wait_for_diagnosis(preset, "viewers get no picture: the publisher sends black")
            self.assertEqual(detail["picture_size"], "320x180")
        self.assertNotIn("sends black", str(self.run_query("channel", "inspect", "slate")["diagnosis"]))

        address = wait_until(
            lambda: str(self.run_query("channel", "inspect", preset).get("publisher_address", "")), "address")
        sockets = subprocess.check_output(["ss", "--tcp", "--processes", "src", address], text=True)
        self.assertIn(f"pid={encoder.pid},", sockets)
        encoder.send_signal(signal.SIGSTOP)
        self.wait_for_diagnosis(preset, "nothing usable arrives from the publisher")

    def test_killed_encoder_is_not_shown_as_connected(self) -> None:
        self.start_cluster()
        encoder = self.start_encoder("news", SLATE, "veryfast")
        wait_until(lambda: bool(self.run_query("channel", "inspect", "news").get("video_kbps")), "a bit rate")
        encoder.kill()
        detail = self.wait_for_diagnosis("news", "no publisher is connected")
        self.assertEqual(detail["state"], "live")
        self.assertNotIn("publisher_address", detail)


if __name__ == "__main__":
    unittest.main(buffer=True)
