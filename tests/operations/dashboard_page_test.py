"""The dashboard against a mock of the admin API, which can show every state at once."""

import json
import threading
import unittest
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from dashboard_driver import DashboardTestCase

ROOT_DIRECTORY = Path(__file__).parents[2]
SCHEMAS = json.loads((ROOT_DIRECTORY / "src/app/admin/openapi.json").read_text())["components"]["schemas"]
PROBLEMS = SCHEMAS["Channel"]["properties"]["problems"]["items"]["enum"]
CONDITIONS = [*PROBLEMS, "unknown", "starting", "healthy", "stopping", "stopped", "ended"]
LONG_NAME = "W" * 128


def make_responses() -> dict[str, Any]:
    """There is one channel in each condition, with that condition as its name."""
    pool = {"node_count": 2, "reserved_cores": 0.01, "usable_cores": 3, "reserved_track_count": 4}
    channel = {"name": LONG_NAME, "is_current": True, "state": "live", "condition": "stalled",
               "incarnation": 1, "diagnosis": [LONG_NAME], "replicas": [LONG_NAME], "leader": LONG_NAME,
               "viewer_count": 3000000}
    by_condition = {name: [name] for name in CONDITIONS} | {"stalled": ["stalled", LONG_NAME]}
    return {
        "/v1/cluster": {
            "coordinators": [{"name": LONG_NAME, "state": "active"}],
            "gauges": {"live_channel_count": 12, "cluster_viewer_count": 0},
            "pools": {"video": pool | {"usable_track_count": 4},
                      "audio": pool | {"usable_track_count": None}},
            "nodes": [{"node_id": "1", "name": LONG_NAME, "role": "merger", "state": "down",
                       "is_drained": True, "zone": LONG_NAME, "item_count": 0, "pressure": 0}],
            "channels_by_condition": by_condition,
            "channels_by_problem": {name: by_condition[name] for name in PROBLEMS} | {
                "under_replicated": ["under_replicated", "fallback"]},
        },
        "/v1/events": {"events": [{"id": "1", "time": "2026-01-01T00:00:00.000Z", "type": "cluster.notice",
                                   "text": "<b>" + LONG_NAME}]},
        "/v1/channels": {"channels": [channel]},
        f"/v1/channels/{LONG_NAME}": channel,
    }


class DashboardPageTest(DashboardTestCase):
    def setUp(self) -> None:
        responses = make_responses()
        self.cluster = responses["/v1/cluster"]

        class Handler(SimpleHTTPRequestHandler):
            def do_GET(self) -> None:
                path = urlsplit(self.path).path
                if not path.startswith("/v1/"):
                    return super().do_GET()
                self.send_response_only(200 if path in responses else 404)
                self.end_headers()
                self.wfile.write(json.dumps(responses.get(path, {"error": "not found"})).encode())

        handler = partial(Handler, directory=str(ROOT_DIRECTORY / "web/dashboard"))
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.open_dashboard(f"http://127.0.0.1:{server.server_port}/#channel={LONG_NAME}")
        self.wait_for_text("#diagnosis", LONG_NAME)

    def wait_for_refresh(self) -> None:
        self.cluster["gauges"]["cluster_viewer_count"] += 1
        self.wait_for_text("#summary", f"{self.cluster['gauges']['cluster_viewer_count']} viewers")

    def test_each_condition_has_its_colour(self) -> None:
        expected = dict.fromkeys(CONDITIONS, "muted") | dict.fromkeys([*PROBLEMS, LONG_NAME], "bad") | {
            "lagging": "warning", "under_replicated": "warning", "healthy": "good"}
        cells = self.query_elements("#overview a", "[element.dataset.key, element.className]")
        self.assertEqual(dict(cells), expected)
        self.assertEqual(self.query_elements("#channels .badge")[0], "no quorum")
        self.assertEqual(self.query_elements("#nodes .badge.muted"), ["drained"])

    def test_avoided_node_is_marked_and_can_be_drained(self) -> None:
        self.cluster["nodes"][0] |= {"state": "up", "is_drained": False, "is_avoided": True}
        self.wait_for_text("#nodes .badge.warning", "avoided")
        self.wait_for_text("#summary", "1 avoided")
        self.assertEqual(self.query_elements("#nodes button"), ["Drain"])

    def test_tiles_agree_with_the_filter_and_name_the_limiting_resource(self) -> None:
        self.click_element("[data-filter=under-replicated]")
        self.assertEqual(self.query_elements("#channels a"), ["fallback", "under_replicated"])
        self.assertEqual(self.query_elements("[data-key=Under-replicated] strong"), ["2"])
        self.wait_for_text(".tile", "100%\n4 of 4 tracks")
        self.wait_for_text(".tile", "0%\n0.0 of 3.0 cores")

    def test_refresh_keeps_focus_and_clicks(self) -> None:
        link = "#channels [data-key=lagging] a"
        self.query_elements(link, "element.focus()")
        by_condition = self.cluster["channels_by_condition"]
        by_condition.update(lagging=[], no_quorum=["no_quorum", "lagging"])
        self.wait_for_refresh()
        self.assertEqual(self.query_elements(link, "element === document.activeElement"), [True])

        position = self.press_mouse(link)
        by_condition.update(lagging=["lagging"], no_quorum=["no_quorum"])
        self.browser.evaluate_expression("new Promise((resolve) => setTimeout(resolve, 2500))")
        self.send_mouse_event("mouseReleased", position)
        self.wait_for_text("#detail-title", "lagging")

    def test_long_names_stay_text_and_fit_every_width(self) -> None:
        self.wait_for_text("#timeline", "<b>W")
        for width in (320, 390, 700, 1024, 1400):
            self.browser.call_method("Emulation.setDeviceMetricsOverride", width=width, height=800,
                                     deviceScaleFactor=1, mobile=False)
            excesses = self.query_elements("html, section, .scroll",
                                           "element.scrollWidth - element.clientWidth")
            self.assertEqual(set(excesses), {0}, width)


if __name__ == "__main__":
    unittest.main(buffer=True)
