"""ffmpeg as an RTMP or SRT encoder, and an HLS client that follows docs/integrating/hls.md."""

import asyncio
import http.client
import re
import threading
from contextlib import closing

from record import EncoderSession, HttpResponse

FRAME_RATE = 30
INDEX_BIT_COUNT = 16
BEEP_FRAME_PHASE = 15
BEEP_FREQUENCY_HZ = 13_000
# Each picture shows its index plus one as vertical bars, so that a black frame has no index.
VIDEO_SOURCE = (f"color=s={INDEX_BIT_COUNT}x2:r={FRAME_RATE},format=gray,"
                "geq='255*mod(floor((N+1)/pow(2,X)),2)',scale=256x144:flags=neighbor,format=yuv420p")
# Speech keeps the captions and the translation busy. The beep is above its frequencies.
AUDIO_SOURCE = ("flite=text=welcome-to-the-show:voice=slt,volume=0.3,apad=pad_dur=1.5,aloop=-1:999999,"
                f"aresample=48000[speech];aevalsrc='0.6*sin(2*PI*{BEEP_FREQUENCY_HZ}*t)*"
                "between(mod(t,1),0.5,0.65)':s=48000[beep];[speech][beep]amix=normalize=0")
OUTPUT_ARGUMENTS = {
    "rtmp": "-tune zerolatency -g 60 -ar 48000 -ac 2 -f flv rtmp://127.0.0.1:{port}/live/{channel}",
    # Without tlpktdrop, SRT retransmits whatever a paused ingest has missed.
    "srt": "-tune zerolatency -bf 2 -g 100 -ar 44100 -pes_payload_size 0 -f mpegts "
           "srt://127.0.0.1:{port}?streamid={channel}&linger=30&tlpktdrop=0"}
HLS_POLL_INTERVAL_S = 0.3
HTTP_TIMEOUT_S = 15


class Encoder:
    """Restarts at timestamp zero, on the next ingest, whenever its connection fails."""

    def __init__(self, channel: str, protocol: str, ports: list[int], sessions: list[EncoderSession]) -> None:
        self.channel = channel
        self.protocol = protocol
        self.ports = ports
        self.sessions = sessions
        self.extra_arguments: list[str] = []
        self.stop_request = asyncio.Event()
        self.is_finished = False

    async def run_session(self, port: int) -> EncoderSession:
        process = await asyncio.create_subprocess_exec(
            *"setpriv --pdeathsig KILL ffmpeg -v error -progress pipe:1 -stats_period 1000".split(),
            "-re", "-f", "lavfi", "-i", VIDEO_SOURCE, "-re", "-f", "lavfi", "-i", AUDIO_SOURCE,
            *"-c:v libx264 -preset veryfast -threads 1 -c:a aac".split(), *self.extra_arguments,
            *OUTPUT_ARGUMENTS[self.protocol].format(port=port, channel=self.channel).split(),
            stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL)

        async def forward_stop_request() -> None:
            await self.stop_request.wait()
            assert process.stdin
            process.stdin.write(b"q")

        forwarder = asyncio.create_task(forward_stop_request())
        assert process.stdout
        frame_counts = re.findall(rb"frame=(\d+)", await process.stdout.read())
        forwarder.cancel()
        is_complete = await process.wait() == 0 and self.stop_request.is_set()
        return EncoderSession(self.channel, int(frame_counts[-1]) if is_complete else None)

    async def run_until_finished(self) -> None:
        port_index = 0
        while not self.stop_request.is_set():
            self.sessions.append(await self.run_session(self.ports[port_index % len(self.ports)]))
            port_index += 1
        self.is_finished = True


class HlsFollower(threading.Thread):
    """Polls every rendition of `channel` on one edge, and fetches each file that a playlist lists."""

    def __init__(self, channel: str, port: int, responses: list[HttpResponse]) -> None:
        super().__init__(name=f"{channel}/hls-{port}", daemon=True)
        self.root = f"/live/{channel}/"
        self.port = port
        self.responses = responses
        self.stop_request = threading.Event()
        self.fetched_paths: set[str] = set()
        self.has_ended_by_playlist: dict[str, bool] = {}

    def has_ended(self) -> bool:
        """Whether the playlists of the latest incarnation have ended, and all their files are fetched."""
        states = dict(self.has_ended_by_playlist)
        incarnations = {path: int(path.split("/")[3]) for path in states}
        return bool(states) and all(
            states[path] for path in states if incarnations[path] == max(incarnations.values()))

    def fetch_path(self, connection: http.client.HTTPConnection, path: str) -> bytes | None:
        connection.request("GET", path)
        response = connection.getresponse()
        body = response.read()
        cache_control = response.getheader("Cache-Control", "")
        self.responses.append(HttpResponse(path, response.status, cache_control, body))
        return body if response.status == 200 else None

    def poll_renditions(self, connection: http.client.HTTPConnection) -> None:
        index = self.fetch_path(connection, self.root + "index.m3u8") or b""
        for name in re.findall(r"\d+/[\w-]+/playlist\.m3u8", index.decode()):
            self.has_ended_by_playlist.setdefault(self.root + name, False)
        for path in [path for path, has_ended in self.has_ended_by_playlist.items() if not has_ended]:
            playlist = (self.fetch_path(connection, path) or b"").decode()
            names = re.findall(r"(?:init|segment|part)-\d+\.\w+", playlist.partition("#EXT-X-PRELOAD")[0])
            file_paths = {path.replace("playlist.m3u8", name) for name in names}
            for file_path in sorted(file_paths - self.fetched_paths):
                if self.fetch_path(connection, file_path) is not None:
                    self.fetched_paths.add(file_path)
            self.has_ended_by_playlist[path] = "#EXT-X-ENDLIST" in playlist and (
                file_paths <= self.fetched_paths)

    def run(self) -> None:
        while not self.stop_request.wait(HLS_POLL_INTERVAL_S):
            connection = http.client.HTTPConnection("127.0.0.1", self.port, HTTP_TIMEOUT_S)
            try:
                with closing(connection):
                    self.poll_renditions(connection)
            except (OSError, http.client.HTTPException):
                # A restarted edge packages the same files again, which must not change.
                self.fetched_paths.clear()
