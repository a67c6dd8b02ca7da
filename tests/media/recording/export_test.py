"""Records and pushes real media on a cluster of processes, and decodes the results with ffmpeg.

Usage: export_test.py TRACKSPLIT [UNITTEST_ARGUMENT...]
The test of S3 needs SEAWEEDFS, the path of the program weed, which s3_test.sh installs.
"""

import json
import re
import signal
import ssl
import subprocess
import sys
import time
import unittest
import urllib.request
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from recorded_show import (COPY_PIPELINE, FRAME_RATE, S3_CREDENTIALS, S3Server, find_free_port,
                           make_numbered_clip, read_audio_samples, read_frame_numbers, send_request,
                           wait_for_json)
from recording_checker import check_dates
from recording_fixture import RecordingFixture
from tcp_proxy import TcpProxy
from tls_proxy import TlsProxy

MAX_PUSH_OUTAGE_S = 5
STREAM_KEY = "secret-stream-key"


class RecordingTest(RecordingFixture):
    def check_frames(self, url: str, duration_s: int, stream: str = "0:v:0") -> None:
        """A frame whose private stage was late is black, and the playlist says so."""
        numbers = read_frame_numbers(url, stream)
        self.assertEqual(len(numbers), duration_s * FRAME_RATE)
        self.assertEqual([(index, number) for index, number in enumerate(numbers)
                          if number not in (index, -1)], [])
        if -1 in numbers:
            self.assertIn('X-CONTENT="withheld"', self.read_media_playlist(url))
            self.assertLess(numbers.count(-1), len(numbers) / 4)

    def read_media_playlist(self, url: str) -> str:
        def read_text(location: str) -> str:
            return send_request("GET",
                                location)[1].decode() if "://" in location else Path(location).read_text()

        return read_text(urljoin(url, read_text(url).split()[-1]))

    def check_logs_lack(self, secret: str) -> None:
        for path in self.directory.glob("data/*.log"):
            self.assertNotIn(secret, path.read_text(), path)
        for resource in ("/events?last=1000", "/shows", "/shows/shop", "/recordings", "/cluster"):
            self.assertNotIn(secret, json.dumps(self.call_api("GET", resource)))

    def test_faults_cost_no_frame_and_no_cue(self) -> None:
        duration_s = 30
        self.start_cluster("--edges=3", "--mergers=4")
        self.call_api("PUT", "/shows/shop", {"languages": ["es", "fr"], "recording": {}, "dvr_window_s": 600})
        encoder = self.start_encoder(duration_s, size="854x480")
        recording = self.call_api("GET", f"/recordings/{self.wait_for_duration(2)['id']}")
        schemas = json.loads(send_request("GET",
                                          self.get_url("admin", "/openapi.json"))[1])["components"]["schemas"]
        self.assertCountEqual(recording, schemas["Recording"]["properties"])
        paused_edge = recording["status"]["node"]
        self.call_api("POST", "/channels/shop/metadata", {"data": {"title": "first"}})
        self.cluster.signal_node(paused_edge, signal.SIGSTOP)
        self.cluster.signal_node(self.call_api("GET", "/channels/shop")["leader"], signal.SIGKILL)
        wait_for_json(lambda: self.get_recording().get("status", {}).get("node", paused_edge) != paused_edge,
                      "a move")
        self.wait_for_duration(10)
        self.cluster.signal_node(paused_edge, signal.SIGCONT)
        self.call_api("POST", "/channels/shop/metadata", {"data": {"title": "second"}})
        window = self.read_media_playlist(self.get_url("http", "/live/shop/dvr.m3u8"))
        self.assertIn("#EXT-X-MEDIA-SEQUENCE:0\n", window)
        self.assertNotIn("ENDLIST", window)
        self.cluster.signal_node(self.wait_for_duration(14)["status"]["node"], signal.SIGKILL)
        self.wait_for_duration(18)
        coordinators = self.call_api("GET", "/cluster")["coordinators"]
        self.cluster.signal_node(next(item["name"] for item in coordinators if item["state"] == "active"),
                                 signal.SIGKILL)

        recording = self.wait_for_end(encoder)
        self.assertEqual(recording["gap_count"], 0)
        self.assertEqual([event["recording"] for event in self.list_events("recording.ready")],
                         [recording["id"]])
        path = f"{self.directory}/data/recordings/{recording['directory']}/index.m3u8"
        self.check_frames(path, duration_s)
        self.assertEqual(re.findall(r'X-DATA=".*?(first|second)', self.read_media_playlist(path)),
                         ["first", "second"])
        self.assertEqual(re.findall(r'TYPE=AUDIO.*NAME="(\w+)"', Path(path).read_text()),
                         ["original", "es", "fr"])
        for index in range(3):
            samples = read_audio_samples(path, f"0:a:{index}")
            self.assertAlmostEqual(len(samples) / 8000, duration_s, delta=0.15)
            self.assertGreater(max(samples), 140)
        replay_url = self.get_url("http", "/live/shop/index.m3u8")
        wait_for_json(lambda: b"recordings/" in send_request("GET", replay_url)[1], "the replay")
        self.check_frames(replay_url, duration_s, "0:v:1")

        clip = self.directory / "clip.mp4"
        subprocess.run([self.program, "recording", "clip", recording["id"], "--start-s=11.5", "--end-s=15",
                        "--language=es", f"--output={clip}", f"--admin-url={self.get_url('admin', '')}"],
                       check=True)
        self.assertEqual(read_frame_numbers(str(clip)), read_frame_numbers(path)[345:450])
        self.assertIn(recording["id"], self.cluster.run_command("recording", "list"))
        self.cluster.run_command("recording", "delete", recording["id"])
        wait_for_json(lambda: not self.get_recording(), "the deletion")
        self.assertFalse(Path(path).parent.exists())

    def test_takeovers_cost_no_frame(self) -> None:
        duration_s = 32
        self.start_cluster("--edges=2", "--mergers=7")
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "recording": {}})
        encoder = self.start_encoder(duration_s)
        # The second takeover also needs a new recorder, whose cursors are from before it.
        for recorded_s, kills_recorder in ((4, False), (16, True)):
            recorder = self.wait_for_duration(recorded_s)["status"]["node"]
            channel = self.call_api("GET", "/channels/shop")
            followers = [item["name"] for item in channel["members"]
                         if item["name"] in self.cluster.process_ids and item["name"] != channel["leader"]]
            for name in [channel["leader"], followers[0], *([recorder] if kills_recorder else [])]:
                self.cluster.signal_node(name, signal.SIGKILL)

        recording = self.wait_for_end(encoder)
        self.assertEqual(len(self.list_events("channel.continued")), 2)
        self.assertEqual(recording["gap_count"], 0)
        path = f"{self.directory}/data/recordings/{recording['directory']}/index.m3u8"
        self.check_frames(path, duration_s)
        self.assertAlmostEqual(len(read_audio_samples(path, "0:a:1")) / 8000, duration_s, delta=0.15)

    def test_lost_log_is_recorded_once_one_of_its_mergers_returns(self) -> None:
        duration_s = 32
        self.start_cluster("--edges=2", "--mergers=6")
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "recording": {}, "playout_delay_ms": 2000})
        encoder = self.start_encoder(duration_s)
        recorder = self.wait_for_duration(10)["status"]["node"]
        mergers = [item["name"] for item in self.call_api("GET", "/channels/shop")["members"]]
        for name in mergers:
            self.cluster.signal_node(name, signal.SIGSTOP)
        self.cluster.signal_node(recorder, signal.SIGKILL)
        wait_for_json(lambda: any("waits for the mergers" in path.read_text()
                                  for path in self.directory.glob("data/edge-*.log")), "the successor")
        for name in mergers:
            self.cluster.signal_node(name, signal.SIGCONT)

        recording = self.wait_for_end(encoder)
        self.assertEqual(recording["gap_count"], 0)
        path = f"{self.directory}/data/recordings/{recording['directory']}/index.m3u8"
        self.check_frames(path, duration_s)
        self.assertEqual(check_dates(self.read_media_playlist(path)), [])
        self.assertAlmostEqual(len(read_audio_samples(path, "0:a:1")) / 8000, duration_s, delta=0.15)

    def test_load_of_many_recordings_moves_without_a_gap(self) -> None:
        duration_s, names = 36, [f"shop-{index}" for index in range(60)]
        self.start_cluster("--edges=3", "--mergers=4", config_text=COPY_PIPELINE)
        for name in names:
            self.call_api("PUT", f"/shows/{name}", {"pipeline": "copy", "languages": ["es"], "recording": {}})
        clip = self.directory / "source.flv"
        make_numbered_clip(clip, duration_s)
        ingest = self.cluster.get_addresses("rtmp")["ingest-0"]
        encoder = self.start_process(
            "ffmpeg", "-v", "error", "-re", "-i", str(clip),
            *(item for name in names for item in ("-c", "copy", "-f", "flv", f"rtmp://{ingest}/live/{name}")))
        self.wait_for_duration(4)
        self.cluster.signal_node("edge-0", signal.SIGKILL)
        self.cluster.signal_node("merger-0", signal.SIGKILL)
        self.wait_for_duration(12)
        self.cluster.signal_node("edge-1", signal.SIGSTOP)
        self.wait_for_duration(22)
        self.cluster.signal_node("edge-1", signal.SIGCONT)

        self.wait_for_end(encoder)
        wait_for_json(lambda: len(self.list_events("recording.ready")) == len(names), "all recordings")
        for recording in self.call_api("GET", "/recordings")["recordings"]:
            self.assertEqual(recording["gap_count"], 0)
            path = f"{self.directory}/data/recordings/{recording['directory']}/index.m3u8"
            self.check_frames(path, duration_s)

    def test_privacy_keeps_unprocessed_pictures_out(self) -> None:
        duration_s = 16
        self.start_cluster()
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "recording": {}})
        encoder = self.start_encoder(duration_s)
        start_time = time.monotonic()
        self.wait_for_duration(1)
        for name in ("video-processor-0", "video-processor-1"):
            self.cluster.signal_node(name, signal.SIGKILL)
        processed_count = int((time.monotonic() - start_time + 1) * FRAME_RATE)

        path = f"{self.directory}/data/recordings/{self.wait_for_end(encoder)['directory']}/index.m3u8"
        numbers = read_frame_numbers(path)
        self.assertEqual(len(numbers), duration_s * FRAME_RATE)
        self.assertEqual(set(numbers[processed_count:]), {-1})
        self.assertIn('X-CONTENT="withheld"', self.read_media_playlist(path))

    def test_private_audio_is_silent_without_its_stage(self) -> None:
        duration_s = 16
        self.start_cluster(config_text=COPY_PIPELINE.replace("per_language", "privacy = true, per_language"))
        self.call_api("PUT", "/shows/shop", {"pipeline": "copy", "languages": ["es"], "recording": {}})
        encoder = self.start_encoder(duration_s)
        start_time = time.monotonic()
        self.wait_for_duration(1)
        for name in ("audio-processor-0", "audio-processor-1"):
            self.cluster.signal_node(name, signal.SIGKILL)
        processed_count = int((time.monotonic() - start_time + 1) * 8000)

        path = f"{self.directory}/data/recordings/{self.wait_for_end(encoder)['directory']}/index.m3u8"
        samples = read_audio_samples(path)
        self.assertAlmostEqual(len(samples) / 8000, duration_s, delta=0.15)
        self.assertGreater(max(samples[:processed_count]), 140)
        self.assertEqual(set(samples[processed_count:]), {128})

    def test_delay_and_stop_hold_for_thumbnails_rewinding_and_pushes(self) -> None:
        delay_s, max_thumbnail_lag_s = 8, 5
        self.start_cluster()
        url, pushed = f"rtmp://127.0.0.1:{find_free_port()}/live/{STREAM_KEY}", self.directory / "pushed.flv"
        server = self.start_process("ffmpeg", "-v", "fatal", "-listen", "1", "-i", url, "-c", "copy",
                                    str(pushed))
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "playout_delay_ms": delay_s * 1000,
                                             "recording": {}, "dvr_window_s": 600,
                                             "outputs": {"site": {"url": url}}})
        self.start_encoder(60)
        start_time = time.monotonic()
        self.wait_for_duration(12)

        def get_released_s() -> float:
            """ffmpeg sends its first second early."""
            return time.monotonic() - start_time - delay_s + 1

        thumbnail = self.directory / "thumbnail.jpg"
        earliest_s = self.get_recording()["duration_s"] - max_thumbnail_lag_s
        thumbnail.write_bytes(send_request("GET", self.get_url("http", "/live/shop/thumbnail.jpg"))[1])
        latest_s = get_released_s()
        self.assertTrue(earliest_s < read_frame_numbers(str(thumbnail))[0] / FRAME_RATE < latest_s)
        rewound = self.directory / "rewound.mp4"
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-live_start_index", "0",
                        "-i", self.get_url("http", "/live/shop/dvr.m3u8"), "-map", "0:v:0", "-c", "copy",
                        "-frames:v", "120", rewound], check=True)
        numbers = read_frame_numbers(str(rewound))
        self.assertEqual({number - index for index, number in enumerate(numbers) if number >= 0}, {0})

        self.call_api("DELETE", "/channels/shop")
        latest_s = get_released_s()
        server.wait(30)
        self.assertTrue(earliest_s < max(read_frame_numbers(str(pushed))) / FRAME_RATE < latest_s)

    def test_access_follows_tokens_stops_and_the_delay(self) -> None:
        keys = self.directory / "keys"
        subprocess.run([self.program, "credentials", f"--authority={self.directory}/ca", f"--output={keys}"],
                       check=True)

        def issue_token(*arguments: str) -> str:
            return subprocess.check_output([self.program, "token", *arguments, f"--credentials={keys}"],
                                           text=True).strip()

        self.scheme = "https"
        urllib.request.install_opener(urllib.request.build_opener(
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=keys / "ca.crt"))))
        self.admin_token = issue_token("admin")
        self.start_cluster(config_text="[security]\nrequire_playback_tokens = true\n", keys=keys)
        seller = issue_token("admin", "--permissions=shows", "--prefix=shop")
        for settings in ({"recording": {"destination": "/etc"}},
                         {"recording": {"destination": "s3://bucket"}},
                         {"outputs": {"other": {"url": "rtmp://127.0.0.1:9/live/key"}}},
                         {"dvr_window_s": 60}):
            self.call_api("PUT", "/shows/shop", settings, 400, seller)
        delay_s = 6
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "recording": {}, "dvr_window_s": 600,
                                             "playout_delay_ms": delay_s * 1000}, token=seller)
        self.start_encoder(60, f"shop?token={issue_token('publish', 'shop')}")
        start_time = time.monotonic()
        recording = self.wait_for_duration(4)
        self.assertLess(recording["duration_s"], time.monotonic() - start_time - delay_s + 1)

        dvr_url = self.get_url("http", "/live/shop/dvr.m3u8")
        self.assertEqual(send_request("GET", dvr_url)[0], 403)
        self.assertEqual(send_request("GET", dvr_url, token=issue_token("playback", "other"))[0], 403)
        viewer = issue_token("playback", "shop")
        thumbnail_url = self.get_url("http", "/live/shop/thumbnail.jpg")
        self.assertEqual([send_request("GET", thumbnail_url, token=token)[0] for token in ("", viewer)],
                         [403, 200])
        playlist_url = urljoin(dvr_url,
                               send_request("GET", f"{dvr_url}?token={viewer}")[1].decode().split()[-1])
        segment_url = urljoin(playlist_url,
                              re.findall(r"segment-\S+", send_request("GET", playlist_url)[1].decode())[0])
        self.assertNotIn(viewer, segment_url)
        self.assertEqual(send_request("GET", segment_url)[0], 200)
        self.assertEqual(send_request("GET", segment_url.split("?")[0])[0], 403)
        for name in ("..%2Flog%2F00000000", "playlist.m3u8"):
            self.assertEqual(send_request("GET", urljoin(playlist_url, name), token=viewer)[0], 404)
        stranger = issue_token("admin", "--permissions=shows", "--prefix=shop.")
        clips_path = f"/recordings/{recording['id']}/clips"
        self.assertEqual(self.call_api("GET", "/recordings", token=stranger)["recordings"], [])
        self.call_api("POST", clips_path, {"start_s": 0, "end_s": 2}, 403, stranger)
        self.assertIn(b"ftyp",
                      self.call_api("POST", clips_path, {"start_s": 0, "end_s": 2}, token=seller)[:8])
        self.call_api("POST", clips_path, {"start_s": 0, "end_s": 500}, 400)
        self.call_api("DELETE", f"/recordings/{recording['id']}", status=409)

        self.call_api("DELETE", "/channels/shop")
        stop_time = time.monotonic()
        wait_for_json(lambda: send_request("GET", segment_url)[0] == 410, "the stop")
        stopped = wait_for_json(lambda: (item := self.get_recording())["state"] == "ready"
                                and item, "the end")
        self.assertTrue(stopped["is_stopped"])
        self.assertLess(stopped["duration_s"], stop_time - start_time - delay_s + 1)
        self.call_api("POST", "/channels/shop/allow")
        self.call_api("POST", clips_path, {"start_s": 0, "end_s": 2}, 409)
        for url in (dvr_url, segment_url):
            self.assertEqual(send_request("GET", url, token=viewer)[0], 410)

    def test_s3_outlasts_a_paused_recorder_and_a_paused_store(self) -> None:
        duration_s = 36
        server = S3Server(self.directory / "s3")
        self.addCleanup(server.close)
        credentials = self.directory / "s3.credentials"
        credentials.write_text(S3_CREDENTIALS + "-wrong")
        self.start_cluster("--edges=2", config_text=f"""
            [recording.stores.cloud]
            bucket_url = "{server.bucket_url}"
            prefix = "test/recordings"
            credentials_file = "{credentials}"
            """)
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "recording": {"destination": "cloud"}})
        encoder = self.start_encoder(duration_s)
        self.assertIn("status=403",
                      wait_for_json(lambda: self.list_events("export.failing"), "the failure")[0]["text"])
        credentials.write_text(S3_CREDENTIALS)
        paused_edge = self.wait_for_duration(8)["status"]["node"]
        self.cluster.signal_node(paused_edge, signal.SIGSTOP)
        self.wait_for_duration(14)
        self.cluster.signal_node(paused_edge, signal.SIGCONT)
        server.process.send_signal(signal.SIGSTOP)
        wait_for_json(lambda: "error" in self.get_recording()["status"], "the store's timeout")
        self.assertEqual(send_request("GET", self.get_url("http", "/live/shop/index.m3u8"))[0], 200)
        server.process.send_signal(signal.SIGCONT)

        recording = self.wait_for_end(encoder)
        self.assertEqual(recording["gap_count"], 0)
        self.check_frames(self.get_url("http", recording["playback_path"]), duration_s)
        clip = self.directory / "clip.mp4"
        clip.write_bytes(self.call_api("POST", f"/recordings/{recording['id']}/clips",
                                       {"start_s": 1, "end_s": 3}))
        self.assertEqual(len(read_frame_numbers(str(clip))), 2 * FRAME_RATE)
        playlist = server.run_curl(f"/test/recordings/{recording['directory']}/video/playlist.m3u8") or b""
        self.assertIn(b"#EXT-X-ENDLIST", playlist)
        for secret in S3_CREDENTIALS.split(":"):
            self.check_logs_lack(secret)
        self.call_api("DELETE", f"/recordings/{recording['id']}")
        wait_for_json(lambda: not self.get_recording(), "the deletion")
        self.assertEqual(re.findall(rb"<Key>(.*?)<", server.run_curl("?list-type=2") or b""), [b"probe"])

    def test_push_resumes_after_its_edge_dies(self) -> None:
        duration_s = 24
        port = find_free_port()
        proxy = TlsProxy(self.directory, port)
        self.addCleanup(proxy.close)
        self.start_cluster("--edges=2", config_text=f"""
            [push]
            allowed_hosts = ["localhost", "127.0.0.1"]
            ca_file = "{proxy.certificate}"
            """)
        url = f"rtmp://127.0.0.1:{port}/live/{STREAM_KEY}"
        paths = [self.directory / f"received-{index}.flv" for index in range(2)]

        def start_server(path: Path) -> "subprocess.Popen[bytes]":
            return self.start_process("ffmpeg", "-v", "fatal", "-listen", "1", "-i", url, "-c", "copy",
                                      str(path))

        def get_status() -> Any:
            return self.call_api("GET", "/shows/shop")["exports"]["outputs"].get("site", {})

        outputs = {name: {"url": f"rtmps://{host}:{proxy.port}/live/{STREAM_KEY}", "language": "es"}
                   for name, host in (("site", "localhost"), ("uncertified", "127.0.0.1"))}
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "outputs": outputs})
        encoder = self.start_encoder(duration_s)
        self.assertIn("connecting", wait_for_json(lambda: get_status().get("error"), "the refusal"))
        server = start_server(paths[0])
        wait_for_json(lambda: get_status()["state"] == "running", "the push")
        # A document that is sent back as it was read keeps the key.
        self.call_api("PUT", "/shows/shop", self.call_api("GET", "/shows/shop"))
        wait_for_json(paths[0].exists, "the first samples")
        self.cluster.signal_node(get_status()["node"], signal.SIGKILL)
        server.wait()
        server = start_server(paths[1])
        self.assertEqual(encoder.wait(), 0)
        server.wait(30)
        self.assertEqual(proxy.server_names, {"localhost"})

        first, second = (read_frame_numbers(str(path)) for path in paths)
        shown = [number for number in second if number >= 0]
        print(f"missing_s={(shown[0] - max(first)) / FRAME_RATE:.1f}")
        self.assertLess(shown[0] - max(first), MAX_PUSH_OUTAGE_S * FRAME_RATE)
        self.assertEqual(second, [number if actual >= 0 else -1 for actual, number in
                                  zip(second,
                                      range(duration_s * FRAME_RATE - len(second), duration_s * FRAME_RATE))])
        self.assertAlmostEqual(len(read_audio_samples(str(paths[1]))) / 8000, len(second) / FRAME_RATE,
                               delta=0.2)
        self.check_logs_lack(STREAM_KEY)

    def test_fence_stops_the_pusher_that_is_cut_off_from_the_coordinators(self) -> None:
        self.start_cluster()
        # A standby would tell the edge another way to the active coordinator.
        coordinators = self.call_api("GET", "/cluster")["coordinators"]
        active_name = next(item["name"] for item in coordinators if item["state"] == "active")
        proxy = self.enterContext(TcpProxy(self.cluster.coordinator_addresses[active_name]))
        # An edge without viewers is the first choice.
        self.start_process(self.program, "edge", "--name=pusher", "--exports-only",
                           f"--data-directory={self.directory}/pusher",
                           f"--config={self.directory}/data/generated-config.toml",
                           f"--coordinators={proxy.address}")
        wait_for_json(lambda: "pusher" in self.cluster.run_command("node", "list"), "the edge")
        url = f"rtmp://127.0.0.1:{find_free_port()}/live/{STREAM_KEY}"
        path = self.directory / "received.flv"
        server = self.start_process("ffmpeg", "-v", "fatal", "-listen", "1", "-i", url, "-c", "copy",
                                    str(path))
        self.call_api("PUT", "/shows/shop", {"languages": ["es"], "outputs": {"site": {"url": url}}})
        encoder = self.start_encoder(60)
        wait_for_json(path.exists, "the first samples")

        def get_holder() -> Any:
            return self.call_api("GET", "/shows/shop")["exports"]["outputs"]["site"].get("node")

        self.assertEqual(get_holder(), "pusher")
        proxy.cut_connections()
        start_time = time.monotonic()
        server.wait(30)
        print(f"fence_delay_s={time.monotonic() - start_time:.1f}")
        self.assertIsNone(encoder.poll())
        self.assertEqual(get_holder(), "edge-0")


if __name__ == "__main__":
    RecordingTest.program = sys.argv.pop(1)
    unittest.main()
