"""One case for each leak in the default set-up of a released version. Each fails on that version.

Usage: leak_test.py TRACKSPLIT [UNITTEST_ARGUMENT...]
"""

import base64
import hmac
import json
import re
import socket
import ssl
import struct
import subprocess
import sys
import time
import unittest
from pathlib import Path

from leak_fixture import TIMEOUT_S, LeakFixture, encode_rtmp_command, open_connection, read_files
from local_cluster import wait_until

# From Debian's forensics-samples-files. It has a backlit face of 60 pixels, centered at (232, 172).
WEBCAM_CLIP = "/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4"
READER_STAGE = """#!/bin/sh
cd "$(dirname "$0")"
echo "readable=[$(find authority/ca.crt keys cluster/merger-0 -type f -exec grep -ls '' {} +)]" >&2
cat >/dev/null
"""
READER_PIPELINE = """[[pipelines]]
name = "reader"
caption_output = ""
stages = [{name = "video", source = "video", kind = "reader", cpu_us = 1, max_latency_ms = 100},
          {name = "translate", kind = "synthetic"}]
"""


def run_ffmpeg(arguments: str, data: bytes = b"") -> bytes:
    return subprocess.check_output(["ffmpeg", "-v", "error", *arguments.split(), "-"], input=data)


def measure_face_detail(keyframe: bytes) -> int:
    pixels = run_ffmpeg("-f h264 -i - -vf crop=48:48:208:148,scale=20:20 -pix_fmt gray -f rawvideo", keyframe)
    return sum((up + down - 2 * pixel) ** 2 for up, pixel, down in zip(pixels, pixels[20:], pixels[40:]))


class PrivacyTest(LeakFixture):
    def test_ordinary_token_chooses_no_settings(self) -> None:
        self.start_secured_cluster()
        key = f"plain?token={self.issue_token('publish', 'plain')}"
        wait_until(lambda: self.start_encoder(key, 1).wait() == 0, "a stream with the default settings")
        with self.subTest("synthetic"):
            self.assert_refused(self.start_client("publish", "news", "--pipeline=synthetic", "--duration-s=1",
                                                  "--token", self.issue_token("publish", "news")), "H.264")
        for name, value in (("languages", "fr"), ("video_kbps", "50000")):
            with self.subTest(name):
                token = self.issue_token("publish", name)
                self.assert_refused(self.start_encoder(f"{name}?token={token}&{name}={value}", 2), name)

    def test_reconnect_cannot_keep_other_settings(self) -> None:
        self.start_cluster()
        self.wait_for_output(self.start_client("publish", "news"), "incarnation")
        for flag in ("--languages=fr", "--playout-delay-ms=3000"):
            with self.subTest(flag):
                self.assert_refused(self.start_client("publish", "news", "--duration-s=1", flag), "cannot be")

    def test_late_video_obeys_the_size_limit(self) -> None:
        self.start_cluster()
        # 199 megapixels a second; the default pipeline takes 126.
        video = "-itsoffset 2.5 -i color=s=3840x2160:r=24"
        wait_until(lambda: self.start_encoder("news", 4, video).wait() == 0, "a stream with late video")
        self.assertFalse(self.has_stored_raw_video(), "video above the size limit entered the cluster")

    def test_expired_raw_video_is_erased(self) -> None:
        self.start_cluster(config="cluster.retention_s = 5")
        encoder = self.start_encoder("news")
        wait_until(self.has_stored_raw_video, "raw video on a merger's disk")
        encoder.terminate()
        wait_until(lambda: not self.has_stored_raw_video(), "the erasure of expired raw video")

    def test_backlit_face_is_blurred(self) -> None:
        keyframe = run_ffmpeg(
            f"-i {WEBCAM_CLIP} -vf pad=1920:1080 -frames:v 1 -tune zerolatency -crf 15 -f h264")
        header = {"version": 1, "channel": "news", "track": "video", "language": "", "source": "video",
                  "format": "h264_aac", "parameters": {}}
        answer = subprocess.run(
            [f"{self.program}-stage-face_blur"], stdout=subprocess.PIPE, timeout=TIMEOUT_S,
            input=f"{json.dumps(header)}\n".encode() + struct.pack("<IIqiI", len(keyframe), 1, 0, 0, 33333)
            + keyframe).stdout
        self.assertLess(0, blurred_detail := measure_face_detail(answer[8:]))
        self.assertLess(blurred_detail, measure_face_detail(keyframe) / 5, "the face is visible")


class AccessTest(LeakFixture):
    def test_stop_keeps_a_stream_off(self) -> None:
        self.start_secured_cluster()
        key = f"news?token={self.issue_token('publish', 'news')}"
        token = self.issue_token("playback", "news")
        self.start_encoder(key)
        _, segment_path = self.wait_for_segment(f"/live/news/index.m3u8?token={token}")
        viewer = self.start_client("watch", "news", "--json", "--token", token)
        self.wait_for_output(viewer, "frame")
        self.assertEqual(self.run_operator_command("channel", "stop", "news"), 0)
        with self.subTest("viewer"):
            self.assert_refused(viewer, "operator has stopped")
        with self.subTest("HLS"):
            self.assertEqual(self.fetch_path(segment_path).status, 410)
        with self.subTest("encoder"):
            self.assert_refused(self.start_encoder(key, 10), "operator has stopped")
            self.assert_refused(self.start_client("watch", "news", "--token", token), "operator has stopped")
            self.assertEqual(self.run_operator_command("channel", "allow", "news"), 0)
            self.assert_refused(self.start_client("watch", "news", "--token", token), "no channel")
            wait_until(lambda: self.start_encoder(key, 1).wait() == 0, "a stream with the allowed name")
            self.assertIn(self.fetch_path(segment_path).status, (404, 410))

    def test_stop_withholds_the_playout_delay(self) -> None:
        self.start_secured_cluster()
        token, start_time = self.issue_token("publish", "news", "--unrestricted"), time.monotonic()
        publisher = self.start_client("publish", "news", "--playout-delay-ms=4000", "--token", token)
        viewer = self.start_client("watch", "news", "--wait", "--json",
                                   "--token", self.issue_token("playback", "news"))
        self.wait_for_output(viewer, "frame_count")
        self.assertEqual(self.run_operator_command("channel", "stop", "news"), 0)
        self.assertNotEqual(viewer.wait(TIMEOUT_S), 0)
        max_timestamp_us = (time.monotonic() - start_time - 4) * 1e6
        for timestamp_us in re.findall(r'"timestamp_us":(\d+)', "".join(viewer.stdout or [])):
            self.assertLess(int(timestamp_us), max_timestamp_us)
        self.assert_refused(publisher, "")

    def test_revocation_ends_one_token(self) -> None:
        self.start_secured_cluster()
        scopes = (["admin"], ["playback", "news"], ["publish", "news"])
        tokens = {scope[0]: self.issue_token(*scope) for scope in scopes}
        encoder = self.start_encoder(f"news?token={tokens['publish']}")
        viewer, other_viewer = (self.start_client("watch", "news", "--wait", "--json", "--token", token)
                                for token in (tokens["playback"], self.issue_token("playback", "news")))
        self.wait_for_output(viewer, "frame")
        address = self.get_address("coordinator-0", "--admin-listen")
        # Version 0.1.0 has no such command, so only its effect is checked.
        with self.subTest("admin"):
            self.run_operator_command("token", "revoke", tokens["admin"])
            self.assertEqual(self.fetch_path("/v1/nodes", address, tokens["admin"]).status, 401)
            self.assertEqual(self.fetch_path("/v1/nodes", address, self.issue_token("admin")).status, 200)
        for scope, client in (("playback", viewer), ("publish", encoder)):
            with self.subTest(scope):
                self.assertIsNone(other_viewer.poll())
                self.run_operator_command("token", "revoke", tokens[scope])
                self.assert_refused(client, "revoked" if client is viewer else "")
        other_key = f"news?token={self.issue_token('publish', 'news')}"
        self.assert_refused(self.start_encoder(f"news?token={tokens['publish']}", 1), "revoked")
        wait_until(lambda: self.start_encoder(other_key, 1).wait() == 0, "a stream with another token")

    def test_playback_and_admin_tokens_expire_by_default(self) -> None:
        def read_expiry(*arguments: str) -> int:
            claims = base64.urlsafe_b64decode(self.issue_token(*arguments).split(".")[1] + "==")
            return int(json.loads(claims).get("exp", 0))

        for arguments in (["playback", "news"], ["admin"]):
            self.assertAlmostEqual(read_expiry(*arguments), time.time() + 86400, delta=TIMEOUT_S)
            self.assertEqual(read_expiry(*arguments, "--no-expiry"), 0)
        self.assertEqual(read_expiry("publish", "news"), 0)
        self.assertIn("--no-expiry", self.run_program("token", "playback", "*", self.credentials_flag).stderr)

    def test_keys_change_without_a_restart(self) -> None:
        self.start_secured_cluster()
        address = self.get_address("coordinator-0", "--admin-listen")
        key_path = self.keys / "admin-shop.key"
        key_path.write_text("s" * 32)
        token = self.issue_token("admin", "--key-id=admin-shop")
        wait_until(lambda: self.fetch_path("/v1/nodes", address, token).status == 200, "the new key")
        key_path.write_text("short")
        log_path = self.data_directory / "coordinator-0.log"
        wait_until(lambda: "refusing the tokens of a key" in log_path.read_text(), "the warning")
        self.assertEqual(self.fetch_path("/v1/nodes", address, token).status, 401)
        key_path.write_text("s" * 32)
        wait_until(lambda: self.fetch_path("/v1/nodes", address, token).status == 200, "the repaired key")
        key_path.unlink()
        wait_until(lambda: self.fetch_path("/v1/nodes", address, token).status == 401, "the key's removal")

    def test_srt_token_of_a_second_key_without_kid_is_diagnosed(self) -> None:
        (self.keys / "token-shop.key").write_text("s" * 32)
        self.start_secured_cluster()
        signature = hmac.new(b"s" * 32, b"publish:0:news", "sha256").hexdigest()
        self.assert_refused(self.start_encoder(f"news?token=0 -passphrase {signature}", protocol="srt"), "")
        log_path = self.data_directory / "ingest-0.log"
        wait_until(lambda: "needs a kid header" in log_path.read_text(), "the refusal in the log")

    def test_log_has_no_token(self) -> None:
        self.start_secured_cluster()
        token = self.issue_token("publish", "talk")
        self.start_encoder(f"talk%3Ftoken%3D{token}", 1, protocol="srt").wait()
        self.start_encoder(f"talk?video_kbps=800?token={token}", 1).wait()
        self.start_encoder(f"talk?video_kbps={token}", 1).wait()
        log_path = self.data_directory / "ingest-0.log"
        wait_until(lambda: "refused encoder" in log_path.read_text(), "the refusal in the log")
        self.assertFalse(token.rpartition(".")[2][:20] in log_path.read_text(), "the log has the token")

    def test_rtmp_checks_the_token_before_publish_start(self) -> None:
        self.start_secured_cluster()
        with open_connection(self.get_address("ingest-0", "--rtmp-listen")) as connection:
            connection.sendall(b"\3" + bytes(2 * 1536) + encode_rtmp_command(0, "connect", 1, {"app": "live"})
                               + encode_rtmp_command(0, "createStream", 2, None)
                               + encode_rtmp_command(1, "publish", 3, None, "news", "live"))
            replies = b""
            while not re.search(b"Publish.Start|token", replies) and (data := connection.recv(4096)):
                replies += data
        self.assertFalse(b"Publish.Start" in replies, "Publish.Start without a token")
        self.assertIn(b"token", replies)

    def test_public_ingest_requires_encryption(self) -> None:
        port = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        self.assert_refused(self.start_process(
            self.program, "ingest", "--name=ingest", f"--coordinators=127.0.0.1:{port}",
            f"--data-directory={self.directory}/data", self.credentials_flag, "--listen=127.0.0.1:0",
            "--client-listen=127.0.0.1:0", "--rtmp-listen=0.0.0.0:0"), "use --rtmps-listen")

    def test_stage_reads_no_key_and_no_log(self) -> None:
        (self.directory / "tracksplit-stage-reader").write_text(READER_STAGE)
        (self.directory / "tracksplit-stage-reader").chmod(0o700)
        self.start_cluster(self.credentials_flag, f"--stage-directory={self.directory}",
                           config=READER_PIPELINE)

        def read_report() -> bytes:
            self.run_operator_command("channel", "create", "news", "--pipeline=reader")
            return b"".join(read_files(self.data_directory, "video-*.log")).partition(b"readable=[")[2]

        self.assertEqual(wait_until(read_report, "the report").partition(b"]")[0], b"authority/ca.crt")

    def test_node_keys_give_no_control(self) -> None:
        self.start_secured_cluster()
        keys = self.get_role_keys("ingest")
        with self.subTest("admin token"):
            token = self.run_program("token", "admin", f"--credentials={keys}").stdout.strip()
            address = self.get_address("coordinator-0", "--admin-listen")
            self.assertEqual(self.fetch_path("/v1/nodes", address, token).status, 401)
        with self.subTest("operator command"):
            self.assertNotEqual(self.run_operator_command("channel", "create", "news", keys=keys), 0)
            wait_until(lambda: self.run_operator_command("channel", "create", "sport") == 0, "a channel")
        coordinator_keys = self.get_role_keys("coordinator")
        ca_name, name = ("etcd-ca", "etcd") if (coordinator_keys / "etcd.crt").exists() else ("ca", "node")
        self.tls = ssl.create_default_context(cafile=coordinator_keys / f"{ca_name}.crt")
        for flag in ("--etcd-client-listen", "--etcd-peer-listen"):
            with self.subTest(flag):
                address = self.get_address("coordinator-0", flag)
                self.tls.load_cert_chain(coordinator_keys / f"{name}.crt", coordinator_keys / f"{name}.key")
                self.assertEqual(self.fetch_path("/version", address).status, 200)
                self.tls.load_cert_chain(keys / "node.crt", keys / "node.key")
                self.assertRaises(OSError, self.fetch_path, "/version", address)


class CdnTest(LeakFixture):
    def test_stalled_channel_is_no_edge_failure(self) -> None:
        self.start_cluster()
        encoder = self.start_encoder("news")
        playlist_path, _ = self.wait_for_segment("/live/news/index.m3u8")
        encoder.kill()
        number = int(self.fetch_path(playlist_path).body.rpartition(b"segment-")[2].partition(b".")[0])
        # nginx counts a 503 against each edge. The status is 200 if the channel ends first.
        self.assertIn(self.fetch_path(f"{playlist_path}?_HLS_msn={number + 2}").status, (504, 200))

    def test_responses_keep_the_token_private(self) -> None:
        self.start_secured_cluster()
        self.start_encoder(f"news?token={self.issue_token('publish', 'news')}")
        secret = (self.keys / "token.key").read_bytes().strip()
        cdn_token = "0." + hmac.new(secret, b"playback:0:news", "sha256").hexdigest()
        for token in (self.issue_token("playback", "news"), cdn_token):
            index_path = f"/live/news/index.m3u8?token={token}"
            paths = (index_path, *self.wait_for_segment(index_path))
            responses = list(map(self.fetch_path, paths))
            with self.subTest("playlists"):
                signature = token.rpartition(".")[2].encode()
                self.assertFalse(any(signature in each.body for each in responses), "the token is echoed")
            with self.subTest("Cache-Control"):
                self.assertEqual({each.cache_control.split(",")[0] for each in responses}, {"private"})
        self.assertEqual(self.fetch_path(paths[1], source_host="127.0.0.2").status, 403)

    def test_web_socket_refuses_the_shared_token_in_its_url(self) -> None:
        self.start_secured_cluster()
        assert self.tls
        token = self.issue_token("playback", "*", "--no-expiry")
        for query, header, expected in ((f"?token={token}", "", b"must be in the Authorization header"),
                                        ("", f"Authorization: Bearer {token}\r\n", b"no channel")):
            with self.tls.wrap_socket(open_connection(self.get_address("edge-0", "--http-listen")),
                                      server_hostname="localhost") as connection:
                connection.sendall(f"GET /live/news/stream{query} HTTP/1.1\r\nUpgrade: websocket\r\n{header}"
                                   f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n"
                                   .encode())
                replies = b""
                while expected not in replies and (data := connection.recv(4096)):
                    replies += data
            self.assertIn(expected, replies)

    def test_recreated_cluster_reuses_no_immutable_url(self) -> None:
        segments = []
        for color in ("red", "blue"):
            self.start_cluster(name=color)
            self.start_encoder("news", video=f"-i color={color}:s=160x90:r=30")
            path = self.wait_for_segment("/live/news/index.m3u8")[1]
            segments.append((path, self.fetch_path(path)))
        first_path, first_response = segments[0]
        self.assertIn("immutable", first_response.cache_control)
        response = self.fetch_path(first_path)
        self.assertTrue(response.status == 404 or response == first_response, "the URL has other bytes")

    def test_every_address_of_a_name_is_dialed(self) -> None:
        if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
            self.skipTest("a private /etc/hosts needs user namespaces")
        (self.directory / "hosts").write_text("127.0.0.1 live.test\n127.0.0.2 live.test\n")
        node_arguments = ["merger", "--name=merger", f"--data-directory={self.directory}/data"]
        for arguments in (["watch", "news", "--edges"], [*node_arguments, "--coordinators"]):
            with self.subTest(arguments[0]), socket.socket() as refusing_socket:
                refusing_socket.bind(("127.0.0.1", 0))
                port = refusing_socket.getsockname()[1]
                server = self.enterContext(socket.create_server(("127.0.0.2", port)))
                self.start_process("unshare", "--map-root-user", "--mount", "sh", "-c",
                                   'mount --bind "$0" /etc/hosts && exec "$@"', f"{self.directory}/hosts",
                                   self.program, *arguments, f"live.test:{port}")
                server.settimeout(TIMEOUT_S)
                server.accept()[0].close()


if __name__ == "__main__":
    LeakFixture.program = str(Path(sys.argv.pop(1)).resolve())
    unittest.main()
