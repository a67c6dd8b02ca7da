"""Publishes real media to a cluster of processes and plays its HLS output with ffmpeg, nginx and Chromium.

Usage: playback_test.py TRACKSPLIT [UNITTEST_ARGUMENT...]
With SCREENSHOT_PATH set, the browser test saves a picture there.
"""

import base64
import contextlib
import gzip
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from email.message import Message
from functools import cache, partial
from datetime import datetime
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urljoin

import browsers
from browsers import Chromium
from local_cluster import LocalCluster, wait_until

SPEECH = "welcome to the show. today we have three new products for you."
SPEECH_SOURCE = f"flite=text='{SPEECH}':voice=slt,apad=pad_dur=1,aloop=-1:999999"
LANGUAGES = ("original", "es", "fr", "pt", "it")
# Media time is source time plus this margin.
MEDIA_TIME_MARGIN_S = 10
SEGMENT_WINDOW_S = 2.25
FIRST_SEGMENT_NUMBER = int(MEDIA_TIME_MARGIN_S / SEGMENT_WINDOW_S)
MAX_DELAY_S = 2
STATUS_TEXT = "document.getElementById('status').textContent"
# Keeps the last but one audio part of a segment in the worker until a playlist has completed the segment.
DELAY_ONE_PART_SCRIPT = """{
  const { hls } = player;
  const { postMessage } = Worker.prototype;
  const calls = [];
  let segmentNumber, lastPartIndex;
  hls.config.liveMaxLatencyDuration = 60;
  hls.on(Hls.Events.FRAG_LOADING, (_, { frag, part }) => {
    if (segmentNumber || frag.type != 'audio' || frag.relurl || part?.index != 6) return;
    segmentNumber = frag.sn;
    Worker.prototype.postMessage = function (...values) {
      calls.push(() => postMessage.apply(this, values));
    };
  });
  hls.on(Hls.Events.AUDIO_TRACK_LOADED, (_, { details }) => {
    if (!(details.endSN >= segmentNumber)) return;
    lastPartIndex ??= details.partList.findLast((part) => part.fragment.sn == segmentNumber)?.index;
    Worker.prototype.postMessage = postMessage;
    for (const call of calls.splice(0)) call();
  });
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => {
    if (frag.type == 'audio' && frag.sn == segmentNumber)
      window.isSegmentLoaded ||= !part || part.index == lastPartIndex;
  });
}"""
NGINX_PROGRAM = shutil.which("nginx") or "/usr/sbin/nginx"
NGINX_SITE_PATH = Path(__file__).parents[3] / "deploy/nginx/tracksplit.conf"
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log nginx-error.log;
events {}
http {
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp;
  fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  include tracksplit.conf;
}
"""


class Response(NamedTuple):
    status: int
    headers: Message
    body: bytes


def fetch_response(url: str) -> Response:
    try:
        with urllib.request.urlopen(url) as response:
            return Response(response.status, response.headers, response.read())
    except urllib.error.HTTPError as error:
        return Response(error.code, error.headers, error.read())
    except urllib.error.URLError:
        return Response(0, Message(), b"")


def fetch_url(url: str) -> bytes | None:
    response = fetch_response(url)
    return response.body if response.status == 200 else None


def measure_caption_height(browser: Chromium) -> int | None:
    """Returns the font size, in pixels, of the cue in the video element's shadow tree."""
    nodes = [browser.call_method("DOM.getDocument", depth=-1, pierce=True)["root"]]
    for node in nodes:
        nodes += node.get("children", []) + node.get("shadowRoots", [])
        if "cue" in node.get("attributes", []):
            cue = browser.call_method("DOM.resolveNode", backendNodeId=node["backendNodeId"])["object"]
            reply = browser.call_method(
                "Runtime.callFunctionOn", objectId=cue["objectId"],
                functionDeclaration="function () { return parseInt(getComputedStyle(this).fontSize) || 0; }")
            return int(reply["result"]["value"])
    return None


class PlaybackTest(unittest.TestCase):
    program = ""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.credentials_flag = f"--credentials={self.directory}/keys"
        self.run_program("credentials", f"--authority={self.directory}/ca", f"--output={self.directory}/keys")

    def run_program(self, *arguments: str) -> str:
        return subprocess.check_output([self.program, *arguments], text=True).strip()

    def issue_token(self, *arguments: str) -> str:
        return self.run_program("token", *arguments, self.credentials_flag)

    def start_secured_cluster(self, config_text: str = "") -> None:
        config_path = self.directory / "config.toml"
        config_path.write_text(f"[security]\nrequire_playback_tokens = true\n{config_text}")
        self.start_cluster(self.credentials_flag, f"--config={config_path}")

    def run_secured_command(self, *arguments: str) -> None:
        self.cluster.run_command(*arguments, self.credentials_flag)

    def start_cluster(self, *arguments: str) -> None:
        self.cluster = LocalCluster(self.program, "--edges=2", *arguments)
        self.addCleanup(self.cluster.close)
        self.edge_addresses = list(self.cluster.get_addresses("http").values())
        self.admin_address = self.cluster.get_addresses("admin")["coordinator-0"]
        self.rtmp_address = self.cluster.get_addresses("rtmp")["ingest-0"]

    def start_process(self, arguments: list[str]) -> "subprocess.Popen[str]":
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
        self.addCleanup(process.communicate)
        self.addCleanup(process.terminate)
        return process

    def start_encoder(self, *output_arguments: str, key: str = "news") -> "subprocess.Popen[str]":
        encoder = self.start_process([
            "ffmpeg", "-v", "error", "-progress", "pipe:1",
            "-re", "-f", "lavfi", "-i", "testsrc2=s=480x270:r=30", "-re", "-f", "lavfi", "-i", SPEECH_SOURCE,
            "-t", "300", "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-g", "60",
            "-c:a", "aac", "-ar", "48000", *output_arguments,
            "-f", "flv", f"rtmp://{self.rtmp_address}/live/{key}"])
        # The wall-clock time of source timestamp zero.
        self.source_origin_s = float("inf")

        def follow_progress() -> None:
            for line in encoder.stdout or []:
                if match := re.match(r"out_time_us=(\d+)", line):
                    self.source_origin_s = min(self.source_origin_s, time.time() - int(match[1]) / 1e6)

        reader = threading.Thread(target=follow_progress)
        reader.start()
        self.addCleanup(reader.join)
        self.addCleanup(encoder.terminate)
        return encoder

    def start_nginx(self, scheme: str) -> str:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        self.cdn_token = self.issue_token("playback", "*", "--no-expiry")
        edits = {"control-a.example.com:8080": self.edge_addresses[0],
                 "control-b.example.com:8080": self.edge_addresses[1],
                 "default https": f"default {scheme}", "/var/log/nginx": str(self.directory),
                 "CDN_TOKEN": self.cdn_token,
                 "listen 8088": f"listen 127.0.0.1:{port}", "/var/lib/nginx": str(self.directory),
                 "/etc/nginx/tracksplit-ca.crt": f"{self.directory}/keys/ca.crt"}
        text = NGINX_SITE_PATH.read_text()
        for example, value in edits.items():
            self.assertIn(example, text)
            text = text.replace(example, value)
        (self.directory / "tracksplit.conf").write_text(text)
        (self.directory / "nginx.conf").write_text(NGINX_CONFIG)
        self.start_process([NGINX_PROGRAM, "-p", str(self.directory), "-e", "stderr", "-c", "nginx.conf"])
        return f"127.0.0.1:{port}"

    def wait_for_playlist(self, address: str, segment_count: int, path: str = "news/index.m3u8") -> str:
        """Returns the URL of the best video's playlist."""
        index_url = f"http://{address}/live/{path}"
        playlist = wait_until(lambda: fetch_url(index_url), "the playlist")
        url = urljoin(index_url, re.findall(r"#EXT-X-STREAM-INF.*\n(.*)", playlist.decode())[0])
        wait_until(lambda: (fetch_url(url) or b"").count(b"#EXTINF") >= segment_count, "segments")
        return url

    def start_browser(self, *arguments: str) -> Chromium:
        browser = Chromium(self.directory / "profile", *arguments)
        self.addCleanup(browser.close)
        return browser

    def kill_node(self, name: str) -> None:
        self.cluster.signal_node(name, signal.SIGKILL)

    def find_channel_leader(self) -> str | None:
        channels = json.loads(fetch_url(f"http://{self.admin_address}/v1/channels") or "{}").get("channels")
        return channels[0]["leader"] if channels else None

    def find_video_processor(self) -> str | None:
        """Returns the one that holds the lease."""
        text = self.cluster.run_command("channel", "inspect", "news")
        names = re.findall(r"^video +(video-processor-\d+)", text, re.MULTILINE)
        return next((name for name in names if name in self.cluster.process_ids), None)

    def test_cache_serves_a_valid_stream_while_an_edge_dies(self) -> None:
        self.start_cluster()
        # This keyframe interval is the default of x264 and OBS.
        self.start_encoder("-g", "250")
        first_url = self.wait_for_playlist(self.edge_addresses[0], 3)
        first_parts = re.findall(rb"DATE-TIME.*\n(#EXT-X-PART:.*)",
                                 fetch_url(first_url) or b"")
        self.assertEqual({part.rpartition(b",")[2] for part in first_parts}, {b"INDEPENDENT=YES"})
        # The second edge has not packaged the channel yet, and gets its past from another merger.
        self.kill_node(wait_until(self.find_channel_leader, "a channel leader"))
        self.wait_for_playlist(self.edge_addresses[1], 3)
        for rendition in ("video", "video-1", "audio-es", "audio-ja", "captions"):
            url = first_url.replace("video", rendition)
            for name in re.findall(r"(?:init|segment|part)-\d+\.\w+", (fetch_url(url) or b"").decode())[:-1]:
                file_url = url.replace("playlist.m3u8", name)
                self.assertIsNotNone(content := fetch_url(file_url), file_url)
                second_url = file_url.replace(self.edge_addresses[0], self.edge_addresses[1])
                self.assertEqual(content, fetch_url(second_url), file_url)

        proxy_address = self.start_nginx("http")
        playlist_url = self.wait_for_playlist(proxy_address, 3)
        segment_url = playlist_url.replace("playlist.m3u8", f"segment-{FIRST_SEGMENT_NUMBER + 1}.m4s")
        fetch_url(segment_url)
        with urllib.request.urlopen(segment_url) as response:
            self.assertEqual(response.headers["X-Cache"], "HIT")
            self.assertEqual(response.headers.get_all("Access-Control-Allow-Origin"), ["*"])
        # With the cluster's tag, a segment stays in the cache for a minute.
        segment_url += re.findall(r"\?cluster=\d+", fetch_response(playlist_url).body.decode())[0]
        wait_until(lambda: int(fetch_response(segment_url).headers["Age"] or 0) in range(2, 30), "its Age")
        headers = {"Accept-Encoding": "gzip", "Cookie": "name=" + 20_000 * "x"}
        with urllib.request.urlopen(urllib.request.Request(playlist_url, headers=headers)) as response:
            self.assertTrue(gzip.decompress(response.read()).startswith(b"#EXTM3U"))

        kill_timer = threading.Timer(2, self.kill_node, ["edge-0"])
        kill_timer.start()
        decoder = subprocess.run(
            ["ffmpeg", "-nostdin", "-v", "error", "-xerror",
             "-i", f"http://{proxy_address}/live/news/index.m3u8",
             "-t", "14", "-map", "0:v:0", "-map", "0:a:1", "-fps_mode", "passthrough",
             "-f", "framecrc", "-"],
            capture_output=True, text=True, timeout=120)
        kill_timer.join()
        self.assertEqual((decoder.returncode, decoder.stderr), (0, ""))
        frame_numbers = list(map(int, re.findall(r"^0, +\d+, +(\d+)", decoder.stdout, re.MULTILINE)))
        self.assertEqual(frame_numbers, sorted(frame_numbers))
        self.assertGreaterEqual(len(set(frame_numbers)), 14 * 30 - 3)
        self.assertGreaterEqual(len(re.findall(r"^1,", decoder.stdout, re.MULTILINE)), 14 * 48000 // 1024 - 3)

    def test_cdn_shares_a_protected_channel_and_isolates_a_stalled_one(self) -> None:
        self.start_secured_cluster()
        address = self.start_nginx("https")
        encoders = {name: self.start_encoder(key=f"{name}?token={self.issue_token('publish', name)}")
                    for name in ("news", "sport")}
        names = ("news", "news", "news", "sport")
        tokens = [self.issue_token("playback", name) for name in names]
        *urls, stalled_url = (self.wait_for_playlist(address, 2, f"{name}/index.m3u8?token={token}")
                              for name, token in zip(names, tokens))

        def find_urls(playlist_url: str, prefix: str) -> list[str]:
            text = fetch_response(playlist_url).body.decode()
            return [urljoin(playlist_url, uri) for uri in re.findall(rf'{prefix}-[^"\s]+\?[^"\s]+', text)]

        for url, token in zip(urls, tokens):
            response = fetch_response(url)
            self.assertEqual(set(re.findall(r"token=([\w.-]+)", response.body.decode())), {token})
            self.assertRegex(response.headers["Cache-Control"], "^private")
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-xerror", "-i", urls[0], "-t", "1",
                        "-f", "null", "-"], check=True, timeout=120)

        def find_coming_segment_url(playlist_url: str) -> str:
            return re.sub(r"segment-(\d+)", lambda match: f"segment-{int(match[1]) + 2}",
                          find_urls(playlist_url, "segment")[-1])

        pool = self.enterContext(ThreadPoolExecutor())
        url = find_coming_segment_url(urls[0])
        responses = list(pool.map(fetch_response, [url.replace(tokens[0], each) for each in tokens[:3]]))
        self.assertEqual(sorted(each.headers["X-Cache"] for each in responses), ["HIT", "HIT", "MISS"])
        for token, reason in (("", b"missing"), (tokens[3], b"not valid")):
            response = fetch_response(url.replace(tokens[0], token))
            self.assertEqual((response.status, reason in response.body), (403, True))
        # Decoded, this path equals the path and the query of the cached segment.
        encoded_url = url.replace(f"?token={tokens[0]}&", "%3F")
        self.assertIn("%3Fcluster=", encoded_url)
        self.assertEqual(fetch_response(encoded_url).status, 403)
        self.assertEqual(fetch_response(f"http://{address}/?token={tokens[0]}").status, 200)

        # The playlists of a channel stay open while its encoder may reconnect.
        self.addCleanup(encoders["sport"].kill)
        encoders["sport"].send_signal(signal.SIGSTOP)
        stalled_request = pool.submit(
            lambda: wait_until(lambda: not fetch_url(find_coming_segment_url(stalled_url)), "the stall"))
        while not stalled_request.done():
            self.assertEqual(fetch_response(find_coming_segment_url(urls[0])).status, 200)
        self.assertEqual(fetch_response(find_coming_segment_url(urls[0])).status, 200)
        stalled_request.result()

        def poll_until_edges_refuse(viewer_url: str, token: str) -> None:
            """The polling renews any answer that nginx might remember."""
            def is_refused() -> bool:
                fetch_response(viewer_url)
                return all(fetch_edge_status(each, token) == 403 for each in self.edge_addresses)
            wait_until(is_refused, "the refusal by the edges")

        def fetch_edge_status(edge_address: str, token: str) -> int:
            context = ssl.create_default_context(cafile=self.directory / "keys/ca.crt")
            context.check_hostname = False
            connection = http.client.HTTPSConnection(edge_address, context=context)
            with contextlib.closing(connection):
                connection.request("GET", f"/live/news/access?token={token}")
                return connection.getresponse().status

        cached_url = find_urls(urls[0], "segment")[-1]
        refused_url = cached_url.replace(tokens[0], tokens[1])
        self.assertEqual(fetch_response(refused_url).status, 200)
        self.run_secured_command("token", "revoke", tokens[1])
        poll_until_edges_refuse(refused_url, tokens[1])
        self.assertIn(b"revoked", fetch_response(refused_url).body)
        self.run_secured_command("token", "allow", tokens[1])
        self.assertEqual(wait_until(lambda: fetch_url(refused_url), "the file"), fetch_url(cached_url))
        self.assertEqual(fetch_response(cached_url).status, 200)
        self.run_secured_command("channel", "stop", "news")
        poll_until_edges_refuse(cached_url, tokens[0])
        self.assertEqual(fetch_response(cached_url).status, 410)
        self.assertEqual(fetch_response(urls[0]).status, 410)

        failure_log = self.directory / "tracksplit-failures.log"
        self.run_secured_command("token", "revoke", self.cdn_token)
        wait_until(lambda: fetch_response(stalled_url).status == 502, "the refusal of the CDN's token")
        wait_until(lambda: "edge_status=403" in failure_log.read_text(), "the refusal in the log")

        for name in ("edge-0", "edge-1"):
            self.kill_node(name)
        wait_until(lambda: fetch_response(urls[0]).status == 502, "a failure of the edges")
        self.assertEqual(fetch_response(cached_url).headers["Access-Control-Allow-Origin"], "*")
        wait_until(lambda: re.search(r"/live/news/\S+ status=502 edge=127", failure_log.read_text()),
                   "the failure in the log")
        cache_paths = [path for path in self.directory.glob("tracksplit/*") if path.is_file()]
        self.assertTrue(cache_paths)
        for path in (failure_log, self.directory / "nginx-error.log", *cache_paths):
            self.assertFalse(tokens[0].rpartition(".")[2].encode() in path.read_bytes(), path)

    def test_silent_edge_does_not_stall_the_cache(self) -> None:
        self.start_cluster()
        self.start_encoder()
        for edge_address in self.edge_addresses:
            self.wait_for_playlist(edge_address, 1)
        url = self.wait_for_playlist(self.start_nginx("http"), 1)
        self.addCleanup(self.cluster.signal_node, "edge-1", signal.SIGCONT)
        self.cluster.signal_node("edge-1", signal.SIGSTOP)
        query = ""
        for _ in range(30):
            start_time_s = time.monotonic()
            response = fetch_response(url + query)
            # Half of the timeout for a stalled channel, which a silent edge must not use up.
            self.assertLess(time.monotonic() - start_time_s, 7.5)
            self.assertEqual(response.status, 200)
            playlist = response.body.decode()
            number = int(re.findall(r"MEDIA-SEQUENCE:(\d+)", playlist)[0]) + playlist.count("#EXTINF")
            query = f"?_HLS_msn={number}&_HLS_part={playlist.rpartition('#EXTINF')[2].count('#EXT-X-PART:')}"

    def test_full_edge_is_left_by_the_player(self) -> None:
        self.start_cluster()
        self.start_encoder()
        first_address, second_address = self.edge_addresses
        self.wait_for_playlist(first_address, 1)
        browser = self.start_browser()
        browser.open_page(f"http://{first_address}/?channel=news&transport=hls")
        browsers.wait_for_page(browser, f"player.state == 'live' && player.edgeAddress == '{first_address}'")
        # From now on, the first edge seems to refuse the playlist and to answer everything else.
        browser.evaluate_expression(f"""{{
          const fetchUrl = window.fetch;
          window.fetch = async (url, options) => String(url).includes('{first_address}/live/news/index.m3u8')
            ? new Response('', {{ status: 503 }}) : fetchUrl(url, options);
          video.dispatchEvent(new Event('error'));
        }}""")
        browsers.wait_for_page(browser, f"player.state == 'live' && player.edgeAddress == '{second_address}'")

    def test_page_frames(self) -> None:
        self.check_page_follows_the_viewer_and_names_each_refusal("frames")

    def test_page_hls(self) -> None:
        self.check_page_follows_the_viewer_and_names_each_refusal("hls")

    def check_page_follows_the_viewer_and_names_each_refusal(self, transport: str) -> None:
        self.start_secured_cluster("client_tls = false")
        browser = self.start_browser("--autoplay-policy=document-user-activation-required")
        evaluate = browser.evaluate_expression
        wait_for_page = partial(browsers.wait_for_page, browser)
        token = self.issue_token("playback", "news")
        expired_token = self.issue_token("playback", "news", "--expires-in-s=1")

        def open_page(page_token: str) -> None:
            browser.open_page(
                f"http://{self.edge_addresses[0]}/?channel=news&transport={transport}&token={page_token}")

        def wait_for_status(text: str) -> None:
            wait_for_page(f"{STATUS_TEXT}.includes('{text}')")

        time.sleep(2)
        for page_token, text in (("", "needs a link"), (token[:-1], "not valid"), (expired_token, "expired"),
                                 (token, "Check the name")):
            open_page(page_token)
            wait_for_status(text)
        self.start_encoder("-s", "270x480", key=f"news?token={self.issue_token('publish', 'news')}")
        wait_for_page("player.state == 'live' && video.muted && !sound.hidden")
        evaluate("sound.click()", has_gesture=True)
        wait_for_page("!video.muted && !video.paused && sound.hidden")

        for width, height, min_picture_height in ((390, 844, 600), (844, 390, 300)):
            browser.call_method("Emulation.setDeviceMetricsOverride", width=width, height=height,
                                deviceScaleFactor=1, mobile=True)
            wait_for_page(f"document.documentElement.scrollHeight == {height} && "
                          f"document.documentElement.scrollWidth == {width} && "
                          f"video.clientHeight >= {min_picture_height}")
            self.assertGreaterEqual(wait_until(partial(measure_caption_height, browser), "a caption"), 16)

        wait_for_page("[...video.textTracks].some((track) => track.mode == 'showing')")
        # This is what the video element's own menu does.
        evaluate("[...video.textTracks].find((track) => track.mode == 'showing').mode = 'disabled'")
        wait_for_page("!captions.checked")
        evaluate("language.value = 'es'; language.dispatchEvent(new Event('change'))")
        open_page(token)
        wait_for_status("Live")
        self.assertEqual(evaluate("[player.language, captions.checked, player.transport, 'Hls' in window]"),
                         ["es", False, transport, transport == "hls"])
        self.assertNotIn("showing", evaluate("[...video.textTracks].map((track) => track.mode)"))

        if transport == "hls":
            evaluate(DELAY_ONE_PART_SCRIPT)
            wait_for_page("isSegmentLoaded")

        evaluate("video.pause()")
        wait_for_page("!live.hidden")
        paused_time_s = evaluate("video.currentTime")
        time.sleep(5)
        self.assertEqual(evaluate("[player.state, video.currentTime]"), ["paused", paused_time_s])
        evaluate("live.click()", has_gesture=True)
        wait_for_status("Live")

        self.run_secured_command("token", "revoke", token)
        wait_for_page("player.state == 'token-revoked' && video.readyState == 0")
        token = self.issue_token("playback", "news")
        open_page(token)
        wait_for_status("Live")

        self.run_secured_command("channel", "stop", "news")
        wait_for_page("player.state == 'stopped' && video.readyState == 0")
        self.run_secured_command("token", "revoke", token)
        wait_for_status("revoked")

    def test_fallback_without_web_sockets_or_mse(self) -> None:
        self.start_cluster()
        self.start_encoder()
        # This cache does not forward WebSockets.
        address = self.start_nginx("http")
        self.wait_for_playlist(address, 3)
        browser = self.start_browser("--autoplay-policy=no-user-gesture-required")
        is_playing = "player.transport == 'hls' && video.getVideoPlaybackQuality().totalVideoFrames > 60"
        for script, expected_expression in (
                ("", f"{is_playing} && !!player.hls"),
                ("delete window.MediaSource", f"{is_playing} && !window.Hls"),
                ("HTMLMediaElement.prototype.canPlayType = () => ''", f"/cannot play/.test({STATUS_TEXT})")):
            browser.call_method("Page.enable")
            browser.call_method("Page.addScriptToEvaluateOnNewDocument", source=script)
            browser.open_page(f"http://{address}/?channel=news")
            browsers.wait_for_page(browser, expected_expression)

    def test_privacy_holds_and_audio_continues_without_video_processors(self) -> None:
        self.start_cluster(f"--config={Path(__file__).parents[1]}/data/long_deadlines.toml")
        self.start_encoder()
        video_url = self.wait_for_playlist(self.edge_addresses[0], 1)

        def decode_segments(rendition: str, numbers: range, arguments: str) -> bytes:
            url = video_url.replace("video", rendition)
            playlist = wait_until(lambda: re.match(
                rf".*(init-\d+\.mp4).*segment-{numbers[-1]}\.", (fetch_url(url) or b"").decode(), re.DOTALL),
                "segments")
            names = [playlist[1], *(f"segment-{number}.m4s" for number in numbers)]
            media = b"".join(fetch_url(url.replace("playlist.m3u8", name)) or b"" for name in names)
            return subprocess.run(["ffmpeg", "-v", "error", "-xerror", "-i", "-", *arguments.split(), "-"],
                                  input=media, stdout=subprocess.PIPE, check=True, timeout=120).stdout

        def assert_marked_as_withheld(numbers: range) -> None:
            playlist = (fetch_url(video_url) or b"").decode()
            entries = playlist.split("#EXT-X-PROGRAM-DATE-TIME:")
            dates = re.findall(r'START-DATE="(.*?)".*X-CONTENT="withheld",X-RENDITION="video"', playlist)
            for number in numbers:
                (entry,) = (text for text in entries if f"segment-{number}.m4s" in text)
                start_time = datetime.fromisoformat(entry.split()[0])
                duration_s = float(re.findall(r"#EXTINF:([\d.]+)", entry)[0])
                offsets_s = [(datetime.fromisoformat(date) - start_time).total_seconds() for date in dates]
                self.assertTrue(any(0 <= offset_s < duration_s - 0.002 for offset_s in offsets_s), entry)

        picture_arguments = "-fps_mode passthrough -s 32x18 -pix_fmt gray -f rawvideo"
        first_numbers = range(FIRST_SEGMENT_NUMBER, FIRST_SEGMENT_NUMBER + 2)
        self.assertGreater(max(decode_segments("video", first_numbers, picture_arguments)), 100)
        self.kill_node("video-processor-0")
        self.kill_node("video-processor-1")
        # No frame that is published from now on can be blurred, whatever the playlist says about it.
        outage_time_s = time.time() - self.source_origin_s + MEDIA_TIME_MARGIN_S + 0.5
        first_number = int(outage_time_s / SEGMENT_WINDOW_S) + 1
        # Three segments are longer than the pause between two sentences.
        numbers = range(first_number, first_number + 3)
        for rendition in ("video", "video-1"):
            pictures = decode_segments(rendition, numbers, picture_arguments)
            self.assertGreaterEqual(len(pictures), 32 * 18 * 4 * 30)
            self.assertLess(max(pictures), 20)
        assert_marked_as_withheld(numbers)
        for language in LANGUAGES:
            samples = decode_segments(f"audio-{language}", numbers, "-ac 1 -f u8")
            self.assertGreaterEqual(len(samples), 4 * 48000, language)
            self.assertGreater(max(samples) - min(samples), 20, language)

    def test_browser_plays_switches_language_and_survives_failures(self) -> None:
        self.start_cluster()
        first_encoder = self.start_encoder()
        browser = self.start_browser("--autoplay-policy=no-user-gesture-required")
        evaluate = browser.evaluate_expression
        wait_for_page = partial(browsers.wait_for_page, browser)

        @cache
        def find_date_offset_s() -> float:
            """Dates are times of day, and a part's number is its media time in microseconds."""
            date_ms, name = evaluate("""{
                const part = player.hls.latestLevelDetails.partList.find(({index}) => index == 0);
                [part.fragment.programDateTime, part.relurl];
            }""")
            return float(date_ms) / 1000 - int(re.findall(r"part-(\d+)", name)[0]) / 1e6

        def measure_delay_s() -> float:
            date_offset_s = find_date_offset_s()
            date_s: float = evaluate("player.hls.playingDate.getTime()") / 1000
            return time.time() - self.source_origin_s - (date_s - date_offset_s - MEDIA_TIME_MARGIN_S)

        def expect_playback(step: str) -> None:
            frame_count = "video.getVideoPlaybackQuality().totalVideoFrames"
            wait_for_page(f"{frame_count} > {evaluate(frame_count) + 150} && video.readyState > 2")
            self.assertEqual(evaluate("[player.hls === firstPlayer, video.error]"), [True, None], step)
            print(f"{step}: publisher_to_picture_s={measure_delay_s():.2f}")

        # Phone keyboards append a space.
        browser.open_page(f"http://{self.edge_addresses[0]}/?transport=hls&channel=news+")
        wait_for_page("video.currentTime > 0")
        first_encoder.terminate()
        wait_for_page(f"{STATUS_TEXT} == 'The stream has ended.'")
        # Like an encoder on a congested link, the next one drops some video, and later both sources.
        both_sources = "not(between(t,19,20.4))"
        self.start_encoder("-vf", f"select='not(between(t,13,13.45))*{both_sources}'",
                           "-af", f"aselect='{both_sources}'", "-fps_mode", "passthrough")
        wait_for_page(f"{STATUS_TEXT} == 'Live' && !!(window.firstPlayer = player.hls)")
        expect_playback("start")

        self.assertEqual(evaluate("[...language.options].map((option) => option.text)"),
                         ["English (original)", "Spanish", "French", "Portuguese", "Italian"])
        self.assertEqual(evaluate("language.value"), "original")
        evaluate("player.hls.on(Hls.Events.FRAG_BUFFERED, (_, {frag, part}) => "
                 "frag.type == 'audio' && (window.audioUrl = (part ?? frag).url));"
                 "language.value = 'pt'; language.dispatchEvent(new Event('change'))")
        wait_for_page("audioUrl.includes('/audio-pt/')")
        expect_playback("language switch")

        wait_for_page("[...video.textTracks].some((track) => track.mode == 'showing' && "
                      "[...track.activeCues].some((cue) => /hoje|três|produtos/.test(cue.text)))")
        if path := os.environ.get("SCREENSHOT_PATH"):
            Path(path).write_bytes(base64.b64decode(browser.call_method("Page.captureScreenshot")["data"]))

        self.kill_node(wait_until(self.find_video_processor, "a video lease"))
        expect_playback("processor failover")
        self.kill_node(wait_until(self.find_channel_leader, "a channel leader"))
        expect_playback("merger failover")
        # A busy machine adds delay for a while, so the player gets time to catch up.
        wait_until(lambda: 0 < measure_delay_s() <= MAX_DELAY_S, f"a delay of at most {MAX_DELAY_S} s")

        self.kill_node(wait_until(self.find_video_processor, "a video lease"))
        wait_for_page("fallback.textContent.includes('Picture withheld')")
        expect_playback("no video processor")
        self.assertLess(evaluate("""{
            const context = new OffscreenCanvas(16, 9).getContext('2d');
            context.drawImage(video, 0, 0, 16, 9);
            Math.max(...context.getImageData(0, 0, 16, 9).data.filter((_, index) => index % 4 < 3));
        }"""), 20)


if __name__ == "__main__":
    PlaybackTest.program = sys.argv.pop(1)
    unittest.main()
