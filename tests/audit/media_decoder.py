"""Decodes recorded H.264 and AAC with ffmpeg, to the index of each picture and the time of each beep."""

import re
import subprocess
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

from media_clients import BEEP_FREQUENCY_HZ, INDEX_BIT_COUNT
from protocol import Unit

BLACK_INDEX = -1
AAC_PACKET_SAMPLE_COUNT = 1024
# Shorter sounds in the beep's band are the clicks of a splice.
MIN_BEEP_DURATION_S = 0.05
# Appended silence ends a beep that lasts until the end of the audio, which would otherwise not be reported.
PADDING_DURATION_S = 0.1


class Content(NamedTuple):
    """Times are in microseconds. `pictures` maps a time to the index that the picture shows."""

    pictures: dict[int, int] = {}
    beep_times: Sequence[int] = ()
    errors: Sequence[str] = ()
    audio_end_time: int = 0


@cache
def run_ffmpeg(data: bytes, input_format: str, output_arguments: str) -> tuple[bytes, str, list[str]]:
    command = f"ffmpeg -nostats -v level+info -copyts -threads 1 -f {input_format} -i - {output_arguments} -"
    result = subprocess.run(command.split(), input=data, capture_output=True)
    log = result.stderr.decode(errors="replace")
    return result.stdout, log, re.findall(r".*\[(?:error|fatal)\].*", log)


def decode_video(data: bytes, input_format: str) -> tuple[list[int], list[int], list[str]]:
    """Returns the times and indexes of the pictures, and the decoder's errors."""
    pixels, log, errors = run_ffmpeg(
        data, input_format, f"-vf scale={INDEX_BIT_COUNT}x1:flags=area,format=gray,settb=1/1000000,showinfo "
                            "-fps_mode passthrough -enc_time_base 1/1000000 -f rawvideo")
    indexes = [sum((pixels[start + bit] > 127) << bit for bit in range(INDEX_BIT_COUNT)) - 1
               for start in range(0, len(pixels), INDEX_BIT_COUNT)]
    times = re.findall(r" n: *\d+ pts: *(-?\d+|NOPTS)", log)
    return [0 if time == "NOPTS" else int(time) for time in times], indexes, errors


def decode_audio(data: bytes, input_format: str) -> tuple[list[float], float, int, list[str]]:
    """Returns the start of each beep and the end in seconds, the sample rate, and the decoder's errors."""
    band_pass = f"bandpass=f={BEEP_FREQUENCY_HZ}:t=h:w=600,"
    # silencedetect prints six significant digits, and a restarted encoder may continue after months.
    _, log, errors = run_ffmpeg(
        data, input_format, f"-af ashowinfo,asetpts=PTS-STARTPTS,apad=pad_dur={PADDING_DURATION_S},"
                            f"{band_pass * 3}silencedetect=n=-44dB:d=0.02 -f null")
    first_frame = re.search(r" n:0 pts:(-?\d+) .*? rate:(\d+)", log)
    offset_s = int(first_frame[1]) / int(first_frame[2]) if first_frame else 0
    padded_end_s = max(map(float, re.findall(r"silence_end: ([\d.]+)", log)), default=0)
    sounds = re.findall(r"silence_end: ([\d.]+).*?silence_start: ([\d.]+)", log, re.DOTALL)
    sample_rate = re.search(r"(\d+) Hz", log)
    return ([offset_s + float(start) for start, end in sounds
             if float(end) - float(start) > MIN_BEEP_DURATION_S],
            offset_s + padded_end_s - PADDING_DURATION_S, int(sample_rate[1]) if sample_rate else 0, errors)


def decode_units(frames: list[Unit], packets: list[Unit]) -> Content:
    """Elementary streams have no timestamps, so each picture and sample takes the time of its unit."""
    _, indexes, errors = decode_video(b"".join(unit.payload for unit in frames), "h264") if frames else (
        [], [], [])
    if len(indexes) != len(frames):
        errors = [*errors, f"picture_count={len(indexes)} frame_count={len(frames)}"]
    starts_s, _, sample_rate, audio_errors = decode_audio(
        b"".join(unit.payload for unit in packets), "aac") if packets else ([], 0, 0, [])
    positions = [divmod(round(start_s * sample_rate), AAC_PACKET_SAMPLE_COUNT) for start_s in starts_s]
    return Content(dict(zip((unit.timestamp_us for unit in frames), indexes)),
                   [packets[index].timestamp_us + offset * 10**6 // sample_rate
                    for index, offset in positions],
                   errors + audio_errors)


def decode_fragments(data: bytes, is_video: bool) -> Content:
    """`data` is an initialization section and its segments."""
    if is_video:
        times, indexes, errors = decode_video(data, "mp4")
        if times != sorted(set(times)):
            errors = [*errors, "the pictures' times do not strictly increase"]
        return Content(dict(zip(times, indexes)), errors=errors)
    starts_s, end_s, _, errors = decode_audio(data, "mp4")
    return Content(beep_times=[round(start_s * 1e6) for start_s in starts_s], errors=errors,
                   audio_end_time=round(end_s * 1e6))
