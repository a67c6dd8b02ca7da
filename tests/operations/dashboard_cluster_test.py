"""The dashboard on a cluster of real processes."""

import signal
import subprocess
import unittest
from contextlib import closing

from browsers import wait_for_page
from dashboard_driver import DashboardTestCase
from local_cluster import LocalCluster
from operated_cluster import PROGRAM, ClusterTestCase


class DashboardClusterTest(DashboardTestCase, ClusterTestCase):
    def run_action(self, label: str) -> None:
        self.click_element(f"[aria-label='{label}']")
        self.wait_for_text("#question", f"{label}?")
        self.click_element("#confirm:enabled")
        self.wait_for_text("body:not(:has(dialog[open]))", "")

    def sign_in(self, token: str) -> None:
        self.wait_for_text("#login", "Admin token")
        self.query_elements("#token", "element.select()")
        self.browser.call_method("Input.insertText", text=token)
        self.click_element("#login button")

    def test_explains_a_fallback_then_drains_and_stops(self) -> None:
        self.start_cluster()
        self.open_dashboard(f"http://{self.cluster.get_addresses('admin')['coordinator-0']}/#channel=news")
        self.wait_for_text("#diagnosis", 'no channel is named "news"')
        self.start_publisher("news")
        self.wait_for_text("#facts", "Delay")
        for name in ("video-processor-0", "video-processor-1", "audio-processor-0"):
            self.cluster.signal_node(name, signal.SIGKILL)
        self.wait_for_text("#diagnosis", "track video is in fallback: no video processor could take it")
        self.wait_for_text("#tracks [data-key=video] .badge.bad", "fallback")
        self.wait_for_text("#summary", "1 fallback")
        self.wait_for_text("#timeline a", " audio-processor-0")
        self.wait_for_text("#summary", "3 down")
        self.run_action("Drain merger-2")
        self.wait_for_text("#nodes .badge.muted", "drained")
        self.wait_for_text("#summary", "1 under-replicated")
        self.run_action("Stop news")
        self.wait_for_text("#channels", "stopped")
        self.assertEqual(self.run_query("channel", "list")["stopped_channels"], ["news"])
        self.wait_for_text("#timeline a", "refused until it is allowed again")

    def test_lost_quorum_has_no_leader_and_outlasts_a_coordinator(self) -> None:
        self.start_cluster()
        self.start_publisher("news")
        self.run_query("channel", "inspect", "news")
        edge = next(node for node in self.run_query("node", "list")["nodes"] if node["role"] == "edge")
        self.start_process(PROGRAM, "watch", "news", "--languages=es", f"--edges={edge['client_address']}")
        name = self.find_active_coordinator()
        addresses = self.cluster.get_addresses("admin")
        del addresses[name]
        self.open_dashboard(f"http://{addresses.popitem()[1]}/")
        self.wait_for_text("#summary", "1 viewers")
        for index in range(3):
            self.cluster.signal_node(f"merger-{index}", signal.SIGKILL)
        self.wait_for_text("#timeline", "the log has no quorum")
        [channel] = self.run_query("channel", "list")["channels"]
        self.assertEqual((channel["leader"], channel["viewer_count"]), (None, 1))
        self.cluster.signal_node(name, signal.SIGKILL)
        # The successor's first answer comes before any merger could have registered with it.
        self.assertEqual(self.run_query("status")["channels_by_problem"]["no_quorum"], ["news"])

    def test_ended_channel_keeps_its_viewer_during_the_playout_delay(self) -> None:
        self.start_cluster()
        self.start_publisher("news", "--playout-delay-ms=30000")
        self.wait_for_condition("news", "healthy")
        edge = next(node for node in self.run_query("node", "list")["nodes"] if node["role"] == "edge")
        self.cluster.run_command("channel", "end", "news")
        self.wait_for_condition("news", "playing_out")
        self.start_process(PROGRAM, "watch", "news", "--languages=es", f"--edges={edge['client_address']}")
        self.open_dashboard(f"http://{self.cluster.get_addresses('admin')['coordinator-0']}/")
        self.wait_for_text("#summary", "1 viewers")

    def test_hung_coordinator_is_marked_and_the_others_are_offered(self) -> None:
        self.start_cluster()
        name = self.find_active_coordinator()
        addresses = self.cluster.get_addresses("admin")
        self.open_dashboard(f"http://{addresses.pop(name)}/")
        self.wait_for_text("#timeline", 'node "merger-0" joined')
        for other_name in addresses:
            self.wait_for_text("#coordinators", other_name)
        self.cluster.signal_node(name, signal.SIGSTOP)
        # The page's own timers run in order, however busy the machine is.
        self.assertTrue(self.browser.evaluate_expression("""new Promise((resolve) =>
            setTimeout(() => resolve(document.getElementById("stale").checkVisibility()), 4000))"""))
        self.assertCountEqual(self.query_elements("#stale a", "element.host"), addresses.values())
        self.click_element("#stale a")
        self.wait_for_text("body:not(.stale) #coordinators", f"{name}: unreachable")
        self.wait_for_text("#timeline", 'node "merger-0" joined')

    def test_expiry_and_sign_out_remove_all_data(self) -> None:
        credentials = self.directory / "credentials"
        subprocess.check_output(
            [PROGRAM, "credentials", f"--authority={self.directory}/authority", f"--output={credentials}"])

        def create_token(*arguments: str) -> str:
            command = [PROGRAM, "token", "admin", f"--credentials={credentials}", *arguments]
            return subprocess.check_output(command, text=True).strip()

        self.start_cluster(f"--credentials={credentials}")
        self.open_dashboard(f"https://{self.cluster.get_addresses('admin')['coordinator-0']}/",
                            "--ignore-certificate-errors")
        self.sign_in(create_token() + "\N{HORIZONTAL ELLIPSIS}")
        self.wait_for_text("#login-error", "is not part of any token")
        self.sign_in("\N{ZERO WIDTH SPACE}" + create_token())
        self.wait_for_text("#nodes", "merger-0")
        self.click_element("#sign-out")
        self.expect_no_data()

        self.sign_in(create_token("--expires-in-s=15"))
        self.wait_for_text("#nodes", "merger-0")
        self.wait_for_text("#login-error", "expired")
        self.expect_no_data()

    def test_shows_the_picture_and_the_recording_of_a_protected_channel(self) -> None:
        credentials = self.directory / "credentials"
        subprocess.check_output([PROGRAM, "credentials", f"--authority={self.directory}/authority",
                                 f"--output={credentials}", "--api-keys"])
        config = self.directory / "config.toml"
        config.write_text("[security]\nrequire_playback_tokens = true\n")
        self.cluster = self.enterContext(closing(
            LocalCluster(PROGRAM, f"--config={config}", credentials_directory=credentials)))
        publish_token, admin_token = (
            subprocess.check_output([PROGRAM, "token", *scope, f"--credentials={credentials}"],
                                    text=True).strip()
            for scope in (["publish", "shop"], ["admin"]))
        url = self.run_query("show", "put", "shop", "--recording=on", "--blur=off")["ingest"]["rtmp"]
        self.start_process(
            "ffmpeg", "-v", "fatal", "-re", "-f", "lavfi", "-i", "testsrc=s=320x180:r=10", "-f", "lavfi",
            "-i", "sine", "-c:v", "libx264", "-pix_fmt", "yuv420p", "-tune", "zerolatency", "-g", "10",
            "-c:a", "aac", "-f", "flv", f"{url}?token={publish_token}")
        self.open_dashboard(f"https://{self.cluster.get_addresses('admin')['coordinator-0']}/#channel=shop",
                            "--ignore-certificate-errors")
        self.sign_in(admin_token)
        for selector in ("#detail-picture img", "#channels img"):
            self.wait_for_text(selector, "")
            self.query_elements(selector, "element.scrollIntoView()")
            wait_for_page(self.browser, f"document.querySelector('{selector}').naturalWidth === 320")
        self.wait_for_text("#recordings", "edge-")
        self.wait_for_text(".tile", "Recordings\n1\n0 pushes\n0 failing")
        # The recorder and the thumbnail's reader are no viewers.
        edges = [node for node in self.run_query("node", "list")["nodes"] if node["role"] == "edge"]
        self.assertEqual({edge["item_count"] for edge in edges}, {0})
        self.cluster.run_command("channel", "end", "shop")
        self.wait_for_text("#recordings .badge", "ready")
        self.wait_for_text("#detail:not(:has(img))", "ended")

    def expect_no_data(self) -> None:
        self.wait_for_text("#login", "Admin token")
        self.assertNotRegex(self.query_elements("body", "element.innerHTML")[0], r"(merger|coordinator)-\d")
        self.assertEqual(self.browser.evaluate_expression("sessionStorage.length"), 0)


if __name__ == "__main__":
    unittest.main(buffer=True)
