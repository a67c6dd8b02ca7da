"""What the dashboard shows after a fault of a real encoder, processor or merger."""

import signal
import unittest

from browsers import wait_for_page
from dashboard_driver import DashboardTestCase
from operated_cluster import ClusterTestCase


class DashboardFaultsTest(DashboardTestCase, ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.start_cluster()
        self.open_dashboard(f"http://{self.cluster.get_addresses('admin')['coordinator-0']}/#channel=news")

    def start_show(self) -> None:
        self.start_publisher("news")
        self.wait_for_condition("news", "healthy")
        wait_for_page(self.browser, r"/Video\s*[1-9]\d* kbit/.test(facts.textContent)")

    def test_killed_encoder_is_not_shown_as_connected(self) -> None:
        encoder = self.start_process(
            "ffmpeg", "-v", "fatal", "-re", "-f", "lavfi", "-i", "testsrc2=s=320x180:r=10", "-f", "lavfi",
            "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency", "-g", "10", "-c:a", "aac",
            "-f", "flv", f"rtmp://{self.cluster.get_addresses('rtmp')['ingest-0']}/live/news")
        self.wait_for_text("#facts", "127.0.0.1:")
        encoder.kill()
        wait_for_page(self.browser, "diagnosis.textContent.includes('publisher')")
        self.assertIn("no publisher is connected", self.query_elements("#diagnosis")[0])
        self.assertNotIn("127.0.0.1:", self.query_elements("#facts")[0])

    def test_end_of_a_fallback_is_not_shown_as_a_new_failure(self) -> None:
        self.start_show()
        names = ("video-processor-0", "video-processor-1")
        for name in names:
            self.cluster.signal_node(name, signal.SIGSTOP)
        self.wait_for_text("#summary", "2 down")
        self.wait_for_text("#summary", "1 fallback")
        for name in names:
            self.cluster.signal_node(name, signal.SIGCONT)
        self.wait_for_text("body", "end of a fallback")

    def test_lost_replica_is_in_the_timeline(self) -> None:
        self.start_show()
        self.cluster.signal_node("merger-2", signal.SIGKILL)
        self.wait_for_text("#timeline tr:has(a[href*=news])", "replicas")


if __name__ == "__main__":
    unittest.main(buffer=True)
