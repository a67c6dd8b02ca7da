"""Clusters and clients for leak_test.py. They use only what version 0.1.0 documents."""

import http.client
import re
import shlex
import socket
import ssl
import struct
import subprocess
import tempfile
import unittest
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urljoin

from local_cluster import LocalCluster, wait_until

TIMEOUT_S = 60
# Encoders put it in their keyframes, and no transcode keeps it.
RAW_VIDEO_MARKER = "raw-video-marker"


class Response(NamedTuple):
    status: int
    cache_control: str
    body: bytes


def read_files(directory: Path, pattern: str) -> list[bytes]:
    contents = []
    for path in directory.glob(pattern):
        with suppress(OSError):
            contents.append(path.read_bytes())
    return contents


def encode_rtmp_command(stream_id: int, *values: str | float | dict[str, str] | None) -> bytes:
    def encode_text(text: str) -> bytes:
        return struct.pack(">H", len(text)) + text.encode()

    def encode_value(value: str | float | dict[str, str] | None) -> bytes:
        if isinstance(value, dict):
            return b"\3" + b"".join(encode_text(key) + encode_value(value[key]) for key in value) + b"\0\0\t"
        if isinstance(value, str):
            return b"\2" + encode_text(value)
        return b"\5" if value is None else struct.pack(">Bd", 0, value)

    body = b"".join(map(encode_value, values))
    return struct.pack("<B5xBBI", 3, len(body), 20, stream_id) + body


def open_connection(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), TIMEOUT_S)


class LeakFixture(unittest.TestCase):
    program = ""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.keys = self.directory / "keys"
        self.credentials_flag = f"--credentials={self.keys}"
        self.run_program("credentials", f"--authority={self.directory}/authority", f"--output={self.keys}")

    def run_program(self, *arguments: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([self.program, *arguments], capture_output=True, text=True, timeout=TIMEOUT_S)

    def start_process(self, *arguments: str) -> "subprocess.Popen[str]":
        process = self.enterContext(subprocess.Popen(
            arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        self.addCleanup(process.kill)
        return process

    def wait_for_output(self, process: "subprocess.Popen[str]", text: str) -> None:
        self.assertTrue(any(text in line for line in process.stdout or []), f"no output with {text!r}")

    def assert_refused(self, process: "subprocess.Popen[str]", reason: str) -> None:
        try:
            output = process.communicate(timeout=TIMEOUT_S)[0]
        except subprocess.TimeoutExpired:
            raise AssertionError(f"still served; expected a refusal with {reason!r}") from None
        self.assertNotEqual(process.returncode, 0, f"accepted; expected a refusal with {reason!r}")
        self.assertIn(reason, output)

    def issue_token(self, *arguments: str) -> str:
        return self.run_program("token", *arguments, self.credentials_flag).stdout.strip()

    def get_role_keys(self, role: str) -> Path:
        """Returns the directory that the deployment guide puts on a machine of `role`."""
        return self.keys / role if (self.keys / role).is_dir() else self.keys

    def start_cluster(self, *arguments: str, config: str = "", name: str = "cluster") -> None:
        (self.directory / "config.toml").write_text(config)
        self.data_directory = self.directory / name
        self.cluster = LocalCluster(self.program, f"--data-directory={self.data_directory}",
                                    f"--config={self.directory}/config.toml", *arguments)
        self.addCleanup(self.cluster.close)
        is_secured = self.credentials_flag in arguments
        self.tls = ssl.create_default_context(cafile=self.keys / "ca.crt") if is_secured else None

    def start_secured_cluster(self) -> None:
        self.start_cluster(self.credentials_flag, config="security.require_playback_tokens = true")

    def get_address(self, node_name: str, flag: str) -> str:
        arguments = Path(f"/proc/{self.cluster.process_ids[node_name]}/cmdline").read_text().split("\0")
        return arguments[arguments.index(flag) + 1]

    def run_operator_command(self, *arguments: str, keys: Path | None = None) -> int:
        return self.run_program(*arguments, f"--credentials={keys or self.keys}", "--coordinators",
                                self.get_address("coordinator-0", "--listen")).returncode

    def start_client(self, command: str, *arguments: str) -> "subprocess.Popen[str]":
        role = "ingest" if command == "publish" else "edge"
        address = self.get_address(f"{role}-0", "--client-listen")
        return self.start_process(self.program, command, *arguments, f"--{role}s={address}",
                                  *([f"--ca-file={self.keys}/ca.crt"] if self.tls else []))

    def start_encoder(self, key: str, duration_s: int = 600, video: str = "-i testsrc2=s=160x90:r=30",
                      protocol: str = "rtmp") -> "subprocess.Popen[str]":
        url = f"{protocol}://{self.get_address('ingest-0', f'--{protocol}-listen')}"
        output = f"-f flv {url}/live/{key}" if protocol == "rtmp" else f"-f mpegts -srt_streamid {key} {url}"
        return self.start_process(*shlex.split(
            f"ffmpeg -v error -re -f lavfi {video} -re -f lavfi -i sine=r=48000 -t {duration_s} -c:v libx264 "
            "-preset ultrafast -tune zerolatency -g 30 -fps_mode passthrough -max_interleave_delta 100000 "
            f"-bsf:v h264_metadata=sei_user_data={'1' * 32}+{RAW_VIDEO_MARKER} -c:a aac {output}"))

    def has_stored_raw_video(self) -> bool:
        return any(RAW_VIDEO_MARKER.encode() in content
                   for content in read_files(self.data_directory, "merger-*/**/*"))

    def fetch_path(self, path: str, address: str = "", token: str = "",
                   source_host: str = "127.0.0.1") -> Response:
        address = address or self.get_address("edge-0", "--http-listen")
        source = (source_host, 0)
        with closing(http.client.HTTPSConnection(address, context=self.tls, source_address=source) if self.tls
                     else http.client.HTTPConnection(address, source_address=source)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"} if token else {})
            response = connection.getresponse()
            return Response(response.status, response.getheader("Cache-Control", ""), response.read())

    def wait_for_segment(self, index_path: str) -> tuple[str, str]:
        """Returns the paths of the video playlist and of its first segment."""
        def find_uri(path: str) -> str | None:
            response = self.fetch_path(path)
            match = re.search(r"^[^#\n].*", response.body.decode(), re.MULTILINE)
            return urljoin(path, match[0]) if match and response.status == 200 else None

        playlist_path = wait_until(lambda: find_uri(index_path), "the video playlist")
        return playlist_path, wait_until(lambda: find_uri(playlist_path), "a segment")
