"""The dashboard against a mock of the admin API, which can show every state at once."""

import json
import threading
import unittest
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from dashboard_driver import DashboardTestCase

ROOT_DIRECTORY = Path(__file__).parents[2]
SCHEMAS = json.loads((ROOT_DIRECTORY / "src/app/admin/openapi.json").read_text())["components"]["schemas"]
PROBLEMS = SCHEMAS["Channel"]["properties"]["problems"]["items"]["enum"]
CONDITIONS = [*PROBLEMS, "unknown", "starting", "healthy", "playing_out", "stopping", "stopped", "ended"]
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
            "delays": {"interval_ms": 15000, "points": [], "late_hops": [], "late_channels": []},
            "channels_by_condition": by_condition,
            "channels_by_problem": {name: by_condition[name] for name in PROBLEMS} | {
                "under_replicated": ["under_replicated", "fallback"]},
        },
        "/v1/channels": {"channels": [channel]},
        f"/v1/channels/{LONG_NAME}": channel,
        "/v1/recordings": {"has_more": False, "recordings": [
            {"id": "1", "channel": LONG_NAME, "state": "recording", "started_at": "2026-01-01T00:00:00Z",
             "duration_s": 90, "size_bytes": 7e6, "gap_count": 2, "missing_s": 1.5,
             "status": {"state": "retrying", "node": LONG_NAME, "error": "<b>the store is full"}}]},
    }


def select_events(events: list[dict[str, str]], query: str) -> dict[str, Any]:
    """The id of an event is its index plus one."""
    parameters = {name: int(value) for name, value in parse_qsl(query)}
    end = parameters.get("before", len(events) + 1) - 1
    first = parameters.get("cursor", max(end - parameters.get("last", 0), 0))
    end = min(end, first + parameters.get("limit", end))
    return {"events": events[first:end], "next_cursor": str(end), "has_more": end < len(events)}


class MockApiTestCase(DashboardTestCase):
    def setUp(self) -> None:
        responses = make_responses()
        self.cluster = responses["/v1/cluster"]
        self.channel = responses[f"/v1/channels/{LONG_NAME}"]
        self.events: list[dict[str, str]] = []
        self.add_event("cluster.notice", "<b>" + LONG_NAME)
        self.answer_permission = threading.Event()
        self.addCleanup(self.answer_permission.set)
        events, answer_permission = self.events, self.answer_permission

        class Handler(SimpleHTTPRequestHandler):
            def do_GET(self) -> None:
                path = urlsplit(self.path).path
                if not path.startswith("/v1/"):
                    return super().do_GET()
                if path == "/v1/events":
                    return self.send_json(200, select_events(events, urlsplit(self.path).query))
                self.send_json(200 if path in responses else 404, responses.get(path, {"error": "not found"}))

            def do_DELETE(self) -> None:
                answer_permission.wait()
                self.send_json(200, {})

            def send_json(self, status: int, body: Any) -> None:
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

        handler = partial(Handler, directory=str(ROOT_DIRECTORY / "web/dashboard"))
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.open_dashboard(f"http://127.0.0.1:{server.server_port}/#channel={LONG_NAME}")
        self.wait_for_text("#diagnosis", LONG_NAME)

    def add_event(self, event_type: str, text: str, **fields: str) -> None:
        self.events.append({"id": str(len(self.events) + 1), "time": "2026-01-01T00:00:00.000Z",
                            "type": event_type, "text": text, **fields})

    def wait_for_refresh(self) -> None:
        self.cluster["gauges"]["cluster_viewer_count"] += 1
        self.wait_for_text("#summary", f"{self.cluster['gauges']['cluster_viewer_count']} viewers")


class DashboardPageTest(MockApiTestCase):
    def test_each_condition_has_its_colour(self) -> None:
        expected = dict.fromkeys(CONDITIONS, "muted") | dict.fromkeys([*PROBLEMS, LONG_NAME], "bad") | {
            "lagging": "warning", "under_replicated": "warning", "healthy": "good", "playing_out": "good"}
        cells = self.query_elements("#overview a", "[element.dataset.key, element.className]")
        self.assertEqual(dict(cells), expected)
        self.assertEqual(self.query_elements("#channels .badge")[0], "no quorum")
        self.assertEqual(self.query_elements("#nodes .badge.muted"), ["drained"])

    def test_avoided_node_is_marked_and_can_be_drained(self) -> None:
        self.cluster["nodes"][0] |= {"state": "up", "is_drained": False, "is_avoided": True}
        self.wait_for_text("#nodes .badge.warning", "avoided")
        self.wait_for_text("#summary", "1 avoided")
        self.assertEqual(self.query_elements("#nodes button"), ["Drain"])

    def test_congested_and_recovering_nodes_are_marked_and_can_be_filtered(self) -> None:
        node = self.cluster["nodes"][0]
        node |= {"state": "up", "is_drained": False, "is_connected": True}
        self.cluster["nodes"].append(node | {"node_id": "2", "name": "z-busy", "has_busy_network": True,
                                             "recovering_replica_count": 3, "zone": "b", "pressure": 0.6})
        self.wait_for_text("#nodes tr:first-child", "z-busy")
        self.assertEqual(self.query_elements("#nodes .badge.warning"), ["congested", "recovering"])
        self.wait_for_text(".tile", "Replicas recovering\n3\n0 moving\n1 congested")
        self.wait_for_text(".tile", "Load without a zone\n60%\nmerger")
        self.click_element("#node-filter")
        self.browser.call_method("Input.insertText", text="congested")
        self.wait_for_text("#nodes tr:only-child", "z-busy")

    def test_large_cluster_lists_its_failed_node_first_and_finds_any_other(self) -> None:
        [failed_node] = self.cluster["nodes"]
        running_node = failed_node | {"state": "up", "is_drained": False}
        self.cluster["nodes"] = [running_node | {"node_id": f"up-{index}", "name": f"edge-{index}"}
                                 for index in range(599)] + [failed_node]
        self.wait_for_text("#node-note", "500 more")
        self.assertEqual(self.query_elements("#nodes td:first-child")[:2], [LONG_NAME, "edge-0"])
        self.click_element("#node-filter")
        self.browser.call_method("Input.insertText", text="edge-598")
        self.wait_for_text("#nodes tr:only-child", "edge-598")

    def test_failing_recording_shows_its_error_and_its_gaps(self) -> None:
        self.cluster["gauges"] |= {"running_recording_count": 4, "failing_export_count": 1}
        self.wait_for_text("#recordings .bad", "<b>the store is full")
        self.wait_for_text("#recordings .warning", "2, 1.5 s")
        self.wait_for_text(".tile", "Recordings\n4\n0 pushes\n1 failing")

    def test_plots_of_the_cluster_and_a_channel_mark_the_late_node_at_its_time(self) -> None:
        hop = {"hop": "to_edge", "node": "edge-7", "location": "at or before the edge edge-7",
               "max_lateness_ms": 400, "age_ms": 900_000, "duration_ms": 60_000}
        self.cluster["delays"] |= {"points": [{"age_ms": 1_785_000, "to_edge": 40}], "late_hops": [hop]}
        self.channel["delays"] = self.cluster["delays"]
        for plot in ("#cluster-delays", "#channel-delays"):
            self.wait_for_text(f"{plot} .late-hops", "edge-7")
            self.assertEqual(self.query_elements(f"{plot} path.to_edge", "element.getBBox().x"), [0])
            marks = self.query_elements(
                f"{plot} .late", "[element.getBBox().x, element.getBBox().width, element.textContent]")
            self.assertEqual(marks, [[56, 4, "Late at or before the edge edge-7"]])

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

    def test_incident_of_many_channels_keeps_its_cause_in_view(self) -> None:
        self.add_event("node.failed", "merger-7 has failed", node="merger-7")
        for index in range(2500):
            self.add_event("channel.degraded", f"show-{index} stalls", channel=f"show-{index}",
                           reason="no_quorum")
        for is_reloaded in (False, True):
            if is_reloaded:
                self.query_elements("#timeline tr", "element.remove()")
                self.browser.call_method("Page.reload")
            self.wait_for_text("#timeline tr:nth-child(1)", "2,500 channels: degraded (no quorum)")
            self.wait_for_text("#timeline tr:nth-child(2)", "merger-7 has failed")
        self.click_element("#timeline button")
        self.wait_for_text("#timeline tr:nth-child(2) a", "show-2499 stalls")

    def test_timeline_pages_back(self) -> None:
        for index in range(150):
            self.add_event("node.joined", f"edge-{index} joined", node=f"edge-{index}")
        self.wait_for_text("#timeline", "edge-149 joined")
        self.assertEqual(len(self.query_elements("#timeline tr")), 100)
        self.click_element("#older-events")
        self.wait_for_text("#timeline", "<b>W")
        self.assertEqual(self.query_elements("#older-events", "element.hidden"), [True])

    def test_pending_action_cannot_be_cancelled_and_leaves_a_later_dialog_open(self) -> None:
        self.click_element("[data-action=Stop]")
        self.click_element("#confirm")
        self.assertEqual(self.query_elements("#cancel", "element.disabled"), [True])
        self.query_elements("#confirmation", "element.close()")
        self.click_element("[data-action=End]")
        self.answer_permission.set()
        for _ in range(2):
            self.wait_for_refresh()
        self.wait_for_text("dialog[open]:has(#cancel:enabled) #question", "End")

    def test_ended_channel_can_be_stopped(self) -> None:
        self.channel.update(state="ended", condition="ended")
        self.wait_for_text("#detail-title", "ended")
        self.assertEqual(self.query_elements("#detail-actions button"), ["Stop"])

    def test_merger_filter_ignores_case(self) -> None:
        self.click_element("#channel-filter")
        self.cluster["nodes"][0]["name"] = self.channel["replicas"][0] = "Merger-A"
        self.browser.call_method("Input.insertText", text="mERGER-a")
        self.wait_for_text("#channels tr:only-child", LONG_NAME)

    def test_overview_cells_can_be_tapped_on_a_phone(self) -> None:
        self.browser.call_method("Emulation.setDeviceMetricsOverride", width=390, height=800,
                                 deviceScaleFactor=1, mobile=True)
        self.assertGreaterEqual(min(self.query_elements("#overview a", "element.offsetHeight")), 24)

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
