"""Reads cues, thumbnails and viewer counts from a cluster of processes, as a user's backend does.

Usage: PYTHONPATH=tools/player_bench http_port_test.py TRACKSPLIT [UNITTEST_ARGUMENT...]
"""

import json
import re
import struct
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from datetime import datetime
from typing import Any
from urllib.error import HTTPError
from urllib.parse import unquote, urljoin
from urllib.request import Request, urlopen

from local_cluster import LocalCluster, wait_until

# A gray picture and a tone, with a frame every 40 ms.
SOURCE_ARGUMENTS = ("-v error -nostdin -f lavfi -i color=gray:s=320x180:r=25 -f lavfi -i sine=r=48000 "
                    "-c:v libx264 -preset ultrafast -tune zerolatency -g 25 -c:a aac").split()
PACKET_SIZE = 188
MAP_PID, VIDEO_PID, ID3_PID, SPLICE_PID = 0x1000, 0x100, 0x200, 0x201
ID3_TAG = b"ID3\4\0\0\0\0\0\x11TIT2\0\0\0\7\0\0\3Kettle"
# Each is a part of a stream, with the time in seconds at which it is due.
Chunks = Iterable[tuple[float, bytes]]


def fetch(url: str, body: bytes | None = None, method: str | None = None) -> tuple[int, bytes]:
    try:
        with urlopen(Request(url, body, method=method), timeout=60) as response:
            return response.status, response.read()
    except HTTPError as error:
        return error.code, error.read()


def append_crc(section: bytes) -> bytes:
    crc = 0xffffffff
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ 0x104c11db7) if crc >> 31 else crc << 1
    return section + crc.to_bytes(4)


def make_splice_section(pts: int) -> bytes:
    """A splice_insert that starts a break of 30 s."""
    command = struct.pack(">IH", 9, 0x7fef) + b"".join((0xfe << 32 | time).to_bytes(5)
                                                       for time in (pts, 2_700_000)) + bytes(4)
    return append_crc(struct.pack(">BH6xIB", 0xfc, 0x3000 | 17 + len(command), 0xfff000 | len(command), 5) +
                      command + bytes(2))


def make_packet(pid: int, payload: bytes, counter: int = 0) -> bytes:
    return (struct.pack(">BHB", 0x47, 0x4000 | pid, 0x10 | counter) + payload).ljust(PACKET_SIZE, b"\xff")


def insert_cue_point(flv: bytes, time_ms: int) -> Iterator[tuple[float, bytes]]:
    body = b"\2\0\nonCuePoint\3\0\4name\2\0\6kettle\0\0\t"
    cue = b"\x12" + len(body).to_bytes(3) + time_ms.to_bytes(3) + bytes(4) + body
    cue += len(cue).to_bytes(4)
    offset = 13
    yield 0, flv[:offset]
    while offset < len(flv):
        end = offset + 15 + int.from_bytes(flv[offset + 1:offset + 4])
        tag_time_ms = int.from_bytes(flv[offset + 4:offset + 7])
        if cue and tag_time_ms >= time_ms:
            yield time_ms / 1000, cue
            cue = b""
        yield tag_time_ms / 1000, flv[offset:end]
        offset = end


def insert_transport_cues(stream: bytes, frame_index: int) -> Iterator[tuple[float, bytes]]:
    """The ID3 tag is for that frame. The splice is 2 s later, and is sent twice."""
    frame_count = 0
    for offset in range(0, len(stream), PACKET_SIZE):
        packet = stream[offset:offset + PACKET_SIZE]
        pid = int.from_bytes(packet[1:3]) & 0x1fff
        if pid == MAP_PID:
            section = packet[5:4 + (int.from_bytes(packet[6:8]) & 0xfff)]
            section += struct.pack(">BHHBHH", 0x15, 0xe000 | ID3_PID, 0xf000, 0x86, 0xe000 | SPLICE_PID,
                                   0xf000)
            section = section[:1] + (0xb000 | len(section) + 1).to_bytes(2) + section[3:]
            packet = make_packet(pid, b"\0" + append_crc(section), packet[3] & 0xf)
        if pid == VIDEO_PID and packet[1] & 0x40:
            if frame_count == frame_index:
                field = packet[packet.index(b"\0\0\1\xe0") + 9:][:5]
                bits = int.from_bytes(field)
                pts = (bits >> 33 & 7) << 30 | (bits >> 17 & 0x7fff) << 15 | bits >> 1 & 0x7fff
                header = struct.pack(">IH3B", 0x1bd, 8 + len(ID3_TAG), 0x84, 0x80, 5) + field
                splice = b"\0" + make_splice_section(pts + 180_000)
                packet = (make_packet(ID3_PID, header + ID3_TAG) + make_packet(SPLICE_PID, splice) +
                          make_packet(SPLICE_PID, splice, 1) + packet)
            frame_count += 1
        yield frame_count / 25, packet


class HttpPortTest(unittest.TestCase):
    program = ""

    def setUp(self) -> None:
        self.stack = self.enterContext(ExitStack())
        self.cluster = self.stack.enter_context(closing(LocalCluster(self.program)))
        self.base_url = f"http://{self.cluster.get_addresses('http')['edge-0']}/live/shop/"
        self.api_url = f"http://{self.cluster.get_addresses('admin')['coordinator-0']}/v1/channels/shop"
        self.rtmp_url = f"rtmp://{self.cluster.get_addresses('rtmp')['ingest-0']}/live/shop"

    def start_ffmpeg(self, *arguments: str) -> subprocess.Popen[bytes]:
        process = self.stack.enter_context(subprocess.Popen(["ffmpeg", *arguments], stdin=subprocess.PIPE,
                                                            bufsize=0))
        self.stack.callback(process.kill)
        return process

    def start_show(self) -> None:
        self.start_ffmpeg(*SOURCE_ARGUMENTS, "-vf", "realtime", "-f", "flv", self.rtmp_url)

    def send_stream(self, url: str, chunks: Chunks) -> None:
        """ffmpeg passes the bytes to the protocol as they are."""
        process = self.start_ffmpeg(*"-v error -probesize 32 -f data -i - -map 0 -c copy -flush_packets 1 "
                                    "-f data".split(), url)

        def write_chunks(start_s: float) -> None:
            assert process.stdin
            with suppress(BrokenPipeError, ValueError):
                for time_s, data in chunks:
                    time.sleep(max(0, start_s + time_s - time.monotonic()))
                    process.stdin.write(data)

        threading.Thread(target=write_chunks, args=(time.monotonic(),), daemon=True).start()

    def call_api(self, path: str, body: dict[str, Any] | None = None, method: str | None = None) -> Any:
        status, text = fetch(self.api_url + path, json.dumps(body).encode() if body else None, method)
        self.assertEqual(status, 200, text)
        return json.loads(text)

    def wait_for_playlist(self, pattern: str) -> tuple[str, str]:
        """Returns the URL and the text of the best video's playlist, once that matches."""
        def read_playlist() -> tuple[str, str] | None:
            names = re.findall(r"\d+/video/playlist.m3u8", fetch(self.base_url + "index.m3u8")[1].decode())
            text = fetch(self.base_url + names[0])[1].decode() if names else ""
            return (self.base_url + names[0], text) if re.search(pattern, text) else None

        return wait_until(read_playlist, f"a playlist with {pattern}")

    def wait_for_events(self, data: bytes) -> list[int]:
        """Returns the media times of the emsg boxes that end in `data`, in microseconds."""
        def read_times() -> list[int]:
            url, text = self.wait_for_playlist("segment-")
            media = b"".join(fetch(urljoin(url, name))[1] for name in re.findall(r"\n(segment-\S+)", text))
            boxes = [media[match.start() - 4:] for match in re.finditer(b"emsg\1\0\0\0", media)]
            return [int.from_bytes(box[16:24]) for box in boxes
                    if box[:int.from_bytes(box[:4])].endswith(data)]

        return wait_until(read_times, f"an emsg box with {data!r}")

    def read_thumbnail(self) -> bytes | None:
        """Returns the luma of a picture of 320x180."""
        status, image = fetch(self.base_url + "thumbnail.jpg")
        if status != 200:
            return None
        self.assertEqual(image[:3], b"\xff\xd8\xff")
        pixels = subprocess.check_output("ffmpeg -v error -i - -pix_fmt gray -f rawvideo -".split(),
                                         input=image)
        self.assertEqual(len(pixels), 320 * 180)
        return pixels

    def test_cues_of_the_api_and_of_rtmp_have_the_time_of_day(self) -> None:
        flv = subprocess.check_output(["ffmpeg", *SOURCE_ARGUMENTS, *"-t 120 -f flv -".split()])
        start_s = time.time()
        self.send_stream(self.rtmp_url, insert_cue_point(flv, 6000))
        text = self.wait_for_playlist('X-KIND="cue_point"')[1]
        date, at_us, data = re.findall(r'START-DATE="(\S+?)".*X-AT-US="(\d+)".*X-DATA="(.*)"', text)[0]
        self.assertEqual((int(at_us), unquote(data)), (6_000_000, '{"name":"kettle"}'))
        self.assertLess(start_s, datetime.fromisoformat(date).timestamp() - 6)
        self.assertLess(datetime.fromisoformat(date).timestamp() - 6, time.time())
        (media_time_us,) = self.wait_for_events(b'tracksplit.cue_point\0{"name":"kettle"}')
        self.assertIn(media_time_us - 16_000_000, range(40_000))

        request = {"data": {"title": "Toaster"}, "idempotency_key": "toaster"}
        cue = self.call_api("/metadata", request)
        self.assertEqual(self.call_api("/metadata", request), cue)
        (media_time_us,) = self.wait_for_events(b'tracksplit.json\0{"title":"Toaster"}')
        self.assertIn(media_time_us - 10_000_000 - cue["at_us"], range(40_000))
        self.assertEqual(fetch(self.api_url + "/metadata", b'{"data": {}, "at_us": 0}')[0], 409)

    def test_id3_and_scte35_cues_of_srt(self) -> None:
        stream = subprocess.check_output(["ffmpeg", *SOURCE_ARGUMENTS, *"-t 120 -f mpegts -".split()])
        self.send_stream(f"srt://{self.cluster.get_addresses('srt')['ingest-0']}?streamid=shop",
                         insert_transport_cues(stream, 150))
        text = self.wait_for_playlist("PLANNED-DURATION=30.000,SCTE35-OUT=0xFC30")[1]
        (tag_us, tag_kind), (splice_us, splice_kind) = re.findall(r'X-AT-US="(\d+)",X-KIND="(\w+)"', text)
        self.assertEqual((tag_kind, splice_kind), ("id3", "scte35"))
        self.assertEqual(int(splice_us) - int(tag_us), 2_000_000)
        self.assertEqual(self.wait_for_events(ID3_TAG), [int(tag_us) + 10_000_000])

    def test_overlay_changes_at_its_frame(self) -> None:
        self.start_show()
        self.wait_for_playlist("segment-")
        at_us = self.call_api("/metadata", {"data": {}, "delay_ms": 10_000})["at_us"]
        self.call_api("/stages/video/parameters", {"overlay_text": "WWWWWWWW", "at_us": at_us}, "PATCH")
        self.wait_for_events(b"tracksplit.json.current\0{}")
        url, text = self.wait_for_playlist("segment-")
        names = re.findall(r'MAP:URI="(.*)"', text)[:1] + re.findall(r"\n(segment-\S+)", text)
        output = subprocess.run(
            "ffmpeg -v error -copyts -i - -vf signalstats,metadata=print:key=lavfi.signalstats.YMAX:file=- "
            "-f null /dev/null".split(), input=b"".join(fetch(urljoin(url, name))[1] for name in names),
            stdout=subprocess.PIPE, check=True).stdout.decode()
        # A withheld frame is black.
        frames = [(int(ticks) / 0.09 - 10_000_000 >= at_us, int(luma) > 180)
                  for ticks, luma in re.findall(r"pts:(\d+).*\n.*YMAX=(\d+)", output) if int(luma) > 100]
        self.assertEqual(set(frames), {(False, False), (True, True)})

    def test_thumbnail_is_the_processed_picture_and_obeys_a_stop(self) -> None:
        self.assertEqual(fetch(self.base_url + "thumbnail.jpg")[0], 404)
        self.start_show()
        pixels = wait_until(self.read_thumbnail, "a thumbnail")
        self.assertLessEqual(set(pixels), set(range(124, 133)))
        self.call_api("/stages/video/parameters", {"overlay_text": "WWWWWWWW"}, "PATCH")
        wait_until(lambda: max(self.read_thumbnail() or b"\0") > 180, "a thumbnail with the overlay")
        self.cluster.run_command("channel", "stop", "shop")
        wait_until(lambda: fetch(self.base_url + "thumbnail.jpg")[0] == 410, "the stop")

    def test_operator_sees_hls_viewers_and_reports(self) -> None:
        self.start_show()
        url = self.wait_for_playlist("segment-")[0]
        self.assertEqual(self.call_api("")["viewer_count"], 0)
        for _ in range(3):
            self.start_ffmpeg("-v", "error", "-i", url, *"-c copy -f null /dev/null".split())
        wait_until(lambda: int(self.call_api("")["viewer_count"]) == 3, "three viewers")
        report_url = self.base_url + "report?watch_ms=30000&freeze_count=1&freeze_ms=300&startup_ms="
        self.assertEqual([fetch(report_url + value, b"")[0] for value in ("-1", "90001", "250")],
                         [400, 400, 200])
        wait_until(lambda: "startup_ms" in self.call_api(""), "the report")
        channel = self.call_api("")
        self.assertEqual([channel[key] for key in ("startup_ms", "freezes_per_hour", "frozen_ratio")],
                         [250, 120, 0.01])


if __name__ == "__main__":
    HttpPortTest.program = sys.argv.pop(1)
    unittest.main()
