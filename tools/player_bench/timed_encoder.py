"""Feeds ffmpeg in real time, as a camera and a microphone do.

Each picture shows its index as a bar code, and a beep starts with every 15th, so that probe.js can time both.
"""

import fcntl
import itertools
import math
import os
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache

FRAME_RATE = 30
SAMPLE_RATE = 48000
SAMPLES_PER_CHUNK = 1024
# probe.js reads as many bars. The first is always white, which tells a picture from a withheld one.
BAR_COUNT = 16
BEEP_SAMPLE_COUNT = SAMPLE_RATE // 10
BEEP_INTERVAL_S = 0.5
AUDIO_PERIOD = b"".join(
    struct.pack("<h", int(20000 * math.sin(index * 2 * math.pi * 2000 / SAMPLE_RATE)))
    for index in range(BEEP_SAMPLE_COUNT)).ljust(int(2 * SAMPLE_RATE * BEEP_INTERVAL_S), b"\0")


@cache
def render_pictures(width: int, height: int) -> bytes:
    return subprocess.check_output(
        f"ffmpeg -nostdin -v error -f lavfi -i testsrc2=s={width}x{height}:r={FRAME_RATE} -t 2 "
        "-vf drawbox=h=ih/8:color=gray:t=fill -pix_fmt yuv420p -f rawvideo -".split())


class TimedEncoder:
    def __init__(self, url: str, width: int = 1280, height: int = 720) -> None:
        self._width, self._height = width, height
        self._picture_size = width * height * 3 // 2
        self._pictures = render_pictures(width, height)
        video_input, video_output = os.pipe()
        audio_input, audio_output = os.pipe()
        fcntl.fcntl(video_output, fcntl.F_SETPIPE_SZ, 1 << 20)
        kbps = 2500 * width * height // (1280 * 720)
        input_options = "-probesize 32 -analyzeduration 0 -thread_queue_size 512"
        container = "-f flv -tcp_nodelay 1" if url.startswith("rtmp") else "-pes_payload_size 0 -f mpegts"
        self._process = subprocess.Popen(
            (f"ffmpeg -nostdin -v fatal {input_options} -f rawvideo -s {width}x{height} -r {FRAME_RATE} "
             f"-i pipe:{video_input} {input_options} -f s16le -ar {SAMPLE_RATE} -i pipe:{audio_input} "
             f"-c:v libx264 -preset veryfast -tune zerolatency -threads 2 -g 60 -b:v {kbps}k -c:a aac "
             f"{container} {url}").split(), pass_fds=(video_input, audio_input))
        os.close(video_input)
        os.close(audio_input)
        # The wall-clock time at which picture 0 and the first sample are captured.
        self.origin_s = time.time()
        chunk_duration_s = SAMPLES_PER_CHUNK / SAMPLE_RATE
        self._threads = [
            threading.Thread(target=self._feed_pipe, args=arguments) for arguments in (
                (video_output, 0, 1 / FRAME_RATE, self._make_picture),
                (audio_output, chunk_duration_s, chunk_duration_s, self._make_chunk))]
        for thread in self._threads:
            thread.start()

    def _feed_pipe(self, descriptor: int, delay_s: float, interval_s: float,
                   make_data: Callable[[int], bytes]) -> None:
        with suppress(BrokenPipeError), open(descriptor, "wb") as pipe:
            for index in itertools.count():
                data = make_data(index)
                time.sleep(max(0, self.origin_s + delay_s + index * interval_s - time.time()))
                pipe.write(data)
                pipe.flush()

    def _make_picture(self, index: int) -> bytes:
        code = 2 * index + 1
        row = bytes(235 if code >> (x * BAR_COUNT // self._width) & 1 else 16 for x in range(self._width))
        bars = row * (self._height // 10)
        start = index * self._picture_size % len(self._pictures)
        return bars + self._pictures[start + len(bars):start + self._picture_size]

    @staticmethod
    def _make_chunk(index: int) -> bytes:
        start = 2 * index * SAMPLES_PER_CHUNK % len(AUDIO_PERIOD)
        return (2 * AUDIO_PERIOD)[start:start + 2 * SAMPLES_PER_CHUNK]

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def end_show(self) -> None:
        self._process.terminate()

    def wait_for_exit(self) -> None:
        self._process.wait()

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        for thread in self._threads:
            thread.join()
