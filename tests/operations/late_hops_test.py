"""The dashboard names the hop that delays a cluster of real processes."""

import queue
import signal
import socket
import threading
import time
import unittest
from contextlib import suppress

from dashboard_driver import DashboardTestCase
from local_cluster import wait_until
from operated_cluster import PROGRAM, ClusterTestCase


class DelayingProxy:
    """Delays what clients send by `delay_s`."""

    def __init__(self, target_address: str) -> None:
        self.delay_s = 0.0
        self.listener = socket.create_server(("127.0.0.1", 0))
        host, port = target_address.split(":")
        threading.Thread(target=self.accept_clients, args=[(host, int(port))], daemon=True).start()

    def accept_clients(self, target: tuple[str, int]) -> None:
        with suppress(OSError):
            while True:
                client, server = self.listener.accept()[0], socket.create_connection(target)
                for source, sink in ((client, server), (server, client)):
                    chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()
                    threading.Thread(target=self.read_chunks, args=[source, chunks, source is client],
                                     daemon=True).start()
                    threading.Thread(target=self.write_chunks, args=[sink, chunks], daemon=True).start()

    def read_chunks(self, source: socket.socket, chunks: queue.Queue[tuple[float, bytes]],
                    is_delayed: bool) -> None:
        with suppress(OSError):
            while chunk := source.recv(65536):
                chunks.put((time.monotonic() + self.delay_s * is_delayed, chunk))
        chunks.put((0, b""))

    @staticmethod
    def write_chunks(sink: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
        with suppress(OSError), sink:
            while (item := chunks.get())[1]:
                time.sleep(max(item[0] - time.monotonic(), 0))
                sink.sendall(item[1])


class LateHopsTest(DashboardTestCase, ClusterTestCase):
    def wait_for_late_hop(self, text: str, paused_nodes: tuple[str, ...] = ()) -> None:
        """Meanwhile, `paused_nodes` run for only 0.3 s of each second."""
        def is_listed() -> bool:
            for signal_number, duration_s in ((signal.SIGSTOP, 0.7), (signal.SIGCONT, 0.2)):
                for name in paused_nodes:
                    self.cluster.signal_node(name, signal_number)
                time.sleep(duration_s)
            return any(text in row for row in self.query_elements("#channel-delays tbody tr"))

        wait_until(is_listed, text)

    def list_points(self) -> list[dict[str, float]]:
        return list(self.run_query("channel", "inspect", "news")["delays"]["points"])

    def test_names_an_uplink_processors_and_an_edge(self) -> None:
        self.start_cluster()
        proxy = DelayingProxy(self.cluster.list_client_addresses("ingest")[0])
        self.addCleanup(proxy.listener.close)
        self.start_process(PROGRAM, "publish", "news", "--video-kbps=100", "--frame-rate=60",
                           f"--ingests=127.0.0.1:{proxy.listener.getsockname()[1]}")
        self.start_process(PROGRAM, "watch", "news", "--wait",
                           f"--edges={self.cluster.list_client_addresses('edge')[0]}")
        self.open_dashboard(f"http://{self.cluster.get_addresses('admin')['coordinator-0']}/#channel=news")
        wait_until(lambda: any({"uplink", "to_edge"} <= point.keys() for point in self.list_points()),
                   "a timed frame")
        self.wait_for_text("#cluster-delays .legend", "Video stages 1")

        processors = ("video-processor-0", "video-processor-1")
        self.wait_for_late_hop("in processing on video-processor-", processors)
        self.wait_for_late_hop("at or before the edge edge-0", ("edge-0",))
        proxy.delay_s = 1
        self.wait_for_text("#diagnosis", "ms late on the publisher's uplink to ingest-")
        self.wait_for_text("#channels .badge", "late")
        self.assertIn("! late: news", self.cluster.run_command("status"))
        self.assertIn(self.list_points()[-1]["age_ms"], range(0, 60_000))


if __name__ == "__main__":
    unittest.main()
