"""A cluster with the bundled stages, a timed encoder and a browser that watches it over TLS."""

import re
import signal
import subprocess
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

from browsers import start_browser, wait_for_page
from local_cluster import LocalCluster, wait_until
from recording import install_probe
from timed_encoder import TimedEncoder

CHANNEL = "news"
# How to find the node that has each role for the channel: a command, and a pattern for its output.
ROLE_QUERIES = {
    "merger": (("channel", "inspect", CHANNEL), r"^(merger-\d+) +leader"),
    "video": (("channel", "inspect", CHANNEL), r"^video +(video-processor-\d+)"),
    "audio": (("channel", "inspect", CHANNEL), r"^denoise +(audio-processor-\d+)"),
    "coordinator": (("status",), r"^(coordinator-\d+) +active"),
}
ROLES = ("edge", *ROLE_QUERIES)
# Gives the channel of one viewer the duplicate that a large audience gets by default.
DUPLICATE_CONFIG = "[duplicates]\nmin_viewer_count = 1\nmin_viewers_per_core = 0\n"


class ViewingSession:
    def __init__(self, stack: ExitStack, program: str, browser_name: str, config_text: str = "",
                 edge_count: int = 2) -> None:
        """`stack` ends its processes."""
        self._stack = stack
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        credentials_directory = directory / "credentials"
        subprocess.run([program, "credentials", f"--authority={directory}/authority", "--hosts=127.0.0.1",
                        f"--output={credentials_directory}"], stdout=subprocess.DEVNULL, check=True)
        self._token_command = [program, "token", f"--credentials={credentials_directory}"]
        self._publish_token, self._playback_token = self.issue_token("publish"), self.issue_token("playback")
        (directory / "config.toml").write_text(config_text)
        self.cluster = stack.enter_context(closing(LocalCluster(
            program, f"--edges={edge_count}", "--ingests=4", "--mergers=5",
            f"--config={directory}/config.toml", credentials_directory=credentials_directory)))
        self.browser = stack.enter_context(closing(start_browser(browser_name, directory / "profile")))

    def issue_token(self, scope: str, *flags: str) -> str:
        return subprocess.check_output([*self._token_command, scope, CHANNEL, *flags], text=True).strip()

    def make_publish_url(self, ingest: str = "ingest-0", protocol: str = "rtmp") -> str:
        claims, _, signature = self._publish_token.rpartition(".")
        path = {"rtmp": f"/live/{CHANNEL}?token={self._publish_token}",
                "srt": f"?streamid={CHANNEL}?token={claims}&passphrase={signature}"}[protocol]
        return f"{protocol}://{self.cluster.get_addresses(protocol)[ingest]}{path}"

    def start_encoder(self, ingest: str = "ingest-0", height: int = 720,
                      protocol: str = "rtmp") -> TimedEncoder:
        url = self.make_publish_url(ingest, protocol)
        return self._stack.enter_context(closing(TimedEncoder(url, height * 16 // 9, height)))

    def open_page(self, query: str = "", token: str = "") -> None:
        edge = next(name for name in self.cluster.process_ids if name.startswith("edge"))
        address = self.cluster.get_addresses("http")[edge]
        self.browser.open_page(
            f"https://{address}/?channel={CHANNEL}&token={token or self._playback_token}&{query}")
        install_probe(self.browser)

    def open_player(self, query: str = "", token: str = "") -> None:
        """Returns once the page has shown a picture that is not withheld."""
        self.open_page(query, token)
        wait_for_page(self.browser, "probe.records.pictures.some((picture) => picture[2] !== null)")

    def find_node(self, role: str) -> str:
        """Returns the node on which the page depends for `role`."""
        if role == "edge":
            names = {address: name for name, address in self.cluster.get_addresses("http").items()}
            return names[wait_for_page(self.browser, "player.edgeAddress")]
        command, pattern = ROLE_QUERIES[role]

        def find_running_node() -> str | None:
            names = re.findall(pattern, self.cluster.run_command(*command), re.MULTILINE)
            return next((name for name in names if name in self.cluster.process_ids), None)

        return wait_until(find_running_node, f"a node with role={role}")

    def list_http_ports(self) -> list[int]:
        return [int(address.split(":")[1]) for address in self.cluster.get_addresses("http").values()]

    def find_replicas(self) -> list[str]:
        text = self.cluster.run_command("channel", "inspect", CHANNEL)
        return re.findall(r"^merger-\d+", text, re.MULTILINE)

    def force_takeover(self) -> None:
        """Kills a majority of the channel's mergers, and waits until others have taken its log over."""
        killed_names = set(self.find_replicas()[:2])
        for name in killed_names:
            self.cluster.signal_node(name, signal.SIGKILL)
        wait_until(lambda: len(set(self.find_replicas()) - killed_names) >= 2, "a takeover")
