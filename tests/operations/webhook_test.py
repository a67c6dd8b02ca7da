"""Events through the API and a webhook, across the failure of the active coordinator."""

import base64
import hmac
import json
import os
import signal
import ssl
import subprocess
import threading
import time
import unittest
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from urllib.error import HTTPError
from urllib.request import urlopen

from local_cluster import wait_until
from operated_cluster import PROGRAM, ClusterTestCase

KEY = os.urandom(32)
SECRET = base64.b64encode(KEY).decode()


class Receiver(BaseHTTPRequestHandler):
    """Accepts only requests that are signed as the Standard Webhooks specification describes."""

    is_available = False
    refusal_count = 0
    events: dict[str, Any] = {}

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        timestamp = self.headers["webhook-timestamp"]
        digest = hmac.digest(KEY, f"{self.headers['webhook-id']}.{timestamp}.".encode() + body, "sha256")
        is_signed = self.headers["webhook-signature"] == "v1," + base64.b64encode(digest).decode()
        is_accepted = self.is_available and is_signed and abs(time.time() - int(timestamp)) < 300
        if is_accepted:
            self.events.update({event["id"]: event for event in json.loads(body)["events"]})
        else:
            Receiver.refusal_count += 1
        self.send_response_only(204 if is_accepted else 503)
        self.end_headers()


class WebhookTest(ClusterTestCase):
    def read_events(self, address: str) -> list[Any]:
        events = []
        page: Any = {"next_cursor": "0", "has_more": True}
        while page["has_more"]:
            with urlopen(f"http://{address}/v1/events?limit=5&cursor={page['next_cursor']}") as response:
                page = json.load(response)
            self.assertFalse(page["has_gap"])
            events += page["events"]
        return events

    def wait_for_event(self, address: str, event_type: str) -> list[Any]:
        def find_event() -> list[Any] | None:
            with suppress(HTTPError):
                events = self.read_events(address)
                if any(event["type"] == event_type for event in events):
                    return events
            return None

        return wait_until(find_event, event_type)

    def test_every_event_arrives_signed_and_in_order(self) -> None:
        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Receiver))
        credentials = self.directory / "receiver"
        subprocess.check_output(
            [PROGRAM, "credentials", f"--authority={self.directory}/authority", f"--output={credentials}"])
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        (self.directory / "secret").write_text(f"\ufeffwhsec_{SECRET}\r\n")
        (self.directory / "config.toml").write_text(f"""
            [webhook]
            url = "https://127.0.0.1:{server.server_port}/private-path"
            ca_file = "{credentials}/ca.crt"
            secret_file = "{self.directory}/secret"
            """)
        self.start_cluster(f"--config={self.directory}/config.toml",
                           f"--data-directory={self.directory}/cluster")
        active_name = self.find_active_coordinator()
        addresses = self.cluster.get_addresses("admin")
        address = next(addresses[name] for name in addresses if name != active_name)
        self.start_publisher("news")
        earlier_events = self.wait_for_event(address, "channel.started")
        wait_until(lambda: Receiver.refusal_count >= 2, "a retry")

        for name in (active_name, "video-processor-0", "video-processor-1"):
            self.cluster.signal_node(name, signal.SIGKILL)
        Receiver.is_available = True
        self.wait_for_event(address, "channel.fell_back")
        self.wait_for_event(address, "node.failed")
        self.run_query("channel", "end", "news")
        events = self.wait_for_event(address, "channel.ended")
        self.assertEqual(events[:len(earlier_events)], earlier_events)
        wait_until(lambda: events[-1]["id"] in Receiver.events, "the last webhook")
        self.assertEqual(list(Receiver.events.values())[:len(events)], events)

        logs = "".join(path.read_text() for path in self.directory.glob("cluster/**/*.log"))
        self.assertIn("the receiver answered with status 503", logs)
        self.assertNotIn(SECRET, logs)
        self.assertNotIn("private-path", logs)


if __name__ == "__main__":
    unittest.main(buffer=True)
