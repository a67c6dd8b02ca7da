"""Shows that each check of real channels can fail, with media that ffmpeg encodes and decodes."""

import re
import struct
import subprocess
import unittest
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

from check_browser import ADTS_HEADER_SIZE
from checker import Checker
from media_clients import AUDIO_SOURCE, VIDEO_SOURCE
from media_decoder import decode_fragments
from protocol import (AUDIO, FALLBACK, FALLBACK_EPOCH, KEYFRAME, MEDIA_LANGUAGES, UNTRANSLATED, VIDEO,
                      WITHHELD, Bundle, ChannelDescription, Cursor, EndOfStream, OutputDelays, OutputUnit,
                      TrackHeader, Unit, WatchAccepted, WatchRequest, compute_crc32c, decode_message,
                      encode_frame)
from record import Client, EncoderSession, Event, HttpResponse, Record

CHANNEL = "real"
START = Cursor(7, 0)
ROOT = f"/live/{CHANNEL}/{START.incarnation}/"
FRAME_COUNT = 75
WITHHELD_INDEX = FRAME_COUNT - 1
PACKET_DURATION_US = 21_333
EPOCH = (2, 5)
DATE_RANGE = '#EXT-X-DATERANGE:START-DATE="2027-01-15T08:00:12.400Z",DURATION=0.100,X-CONTENT="withheld"\n'
PLAYLIST = ('#EXT-X-MAP:URI="init-1.mp4"\n#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:10.000Z\n'
            f'{DATE_RANGE}#EXT-X-PART:DURATION=0.26667,URI="part-10000000.m4s?cluster=1"\n'
            "#EXTINF:2.5,\nsegment-4.m4s\n")
FRAGMENT_FORMAT = ("-output_ts_offset 10 -use_editlist 0 -avoid_negative_ts disabled "
                   "-movflags empty_moov+frag_discont -frag_duration 9000000 -f mp4")


@cache
def encode_source(source: str, arguments: str) -> bytes:
    return subprocess.check_output(["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", source,
                                    *arguments.split(), "-"])


def encode_video(output_format: str, frame_count: int = WITHHELD_INDEX) -> bytes:
    return encode_source(VIDEO_SOURCE, f"-frames:v {frame_count} -c:v libx264 -tune zerolatency -g 30 "
                                       f"-sc_threshold 0 -x264-params aud=1 {output_format}")


def encode_audio(output_format: str, delay_ms: int = 0) -> bytes:
    return encode_source(AUDIO_SOURCE, f"-t 2.4 -af adelay={delay_ms} -c:a aac {output_format}")


def make_output(source: int, flags: int, sequence: int, payload: bytes, stage_count: int) -> OutputUnit:
    # The AAC encoder's first packet precedes the source's first sample.
    timestamp_us = round(sequence * 1e6 / 30) if source == VIDEO else (sequence - 1) * PACKET_DURATION_US
    unit = Unit(source, flags, sequence, timestamp_us, 0, PACKET_DURATION_US, compute_crc32c(payload),
                payload)
    return OutputUnit(unit, (FALLBACK_EPOCH if flags & FALLBACK else EPOCH,) * stage_count, flags & FALLBACK)


def make_bundles(language: str, audio_delay_ms: int = 0, video_arguments: str = "") -> list[Bundle]:
    payloads = re.split(b"(?=\0\0\0\1\x09)", encode_video(f"{video_arguments} -f h264"))[1:]
    frames = [make_output(VIDEO, KEYFRAME * (index % 30 == 0), index, payload, 1)
              for index, payload in enumerate(payloads)]
    frames.append(make_output(VIDEO, FALLBACK | WITHHELD, WITHHELD_INDEX, b"", 1))
    packets: list[OutputUnit] = []
    flags, stage_count = 0 if language in MEDIA_LANGUAGES else UNTRANSLATED, 2
    stream = encode_audio("-f adts", audio_delay_ms)
    while stream:
        size = int.from_bytes(stream[3:6]) >> 5 & 0x1FFF
        packets.append(make_output(AUDIO, flags, len(packets), stream[:size], stage_count))
        stream = stream[size:]
    return [Bundle(index, tuple(packet for packet in packets
                                if max(0, packet.unit.timestamp_us * 30 // 10**6) == index), (), (frame,))
            for index, frame in enumerate(frames)]


def make_viewer(language: str, bundles: list[Bundle]) -> Client:
    messages: list[Any] = [WatchRequest(CHANNEL, language, START, True), WatchAccepted(START), *bundles,
                           EndOfStream()]
    return Client(language, CHANNEL, [Event(0, message) for message in messages])


def make_record() -> Record:
    record = Record(viewers=[make_viewer(language, make_bundles(language)) for language in MEDIA_LANGUAGES],
                    real_channels={CHANNEL}, encoder_sessions=[EncoderSession(CHANNEL, FRAME_COUNT)])
    for rendition in ("video", *(f"audio-{language}" for language in MEDIA_LANGUAGES)):
        add_response(record, f"{rendition}/playlist.m3u8", PLAYLIST.encode())
        add_response(record, f"{rendition}/segment-4.m4s",
                     (encode_video if rendition == "video" else encode_audio)(FRAGMENT_FORMAT))
    add_response(record, "video/playlist.m3u8", b"draining", 503, "no-store")
    return record


def add_response(record: Record, name: str, body: bytes, status: int = 200, cache_control: str = "") -> None:
    record.http_responses.append(HttpResponse(ROOT + name, status, cache_control, body))


def replace_file(record: Record, name: str, body: bytes) -> None:
    record.http_responses = [response for response in record.http_responses if response.path != ROOT + name]
    add_response(record, name, body)


def alter_playlist(record: Record, old: str, new: str) -> None:
    replace_file(record, "video/playlist.m3u8", PLAYLIST.replace(old, new).encode())


def alter_bundle(record: Record, index: int, **fields: Any) -> None:
    bundles = make_bundles("es")
    bundles[index] = bundles[index]._replace(**fields)
    record.viewers[0] = make_viewer("es", bundles)


def get_frame(index: int) -> OutputUnit:
    return make_bundles("es")[index].video_frames[0]


def alter_frame(record: Record, index: int, **fields: Any) -> None:
    unit = get_frame(index).unit._replace(**fields)
    unit = unit._replace(checksum=fields.get("checksum", compute_crc32c(unit.payload)))
    alter_bundle(record, index, video_frames=(get_frame(index)._replace(unit=unit),))


def replace_viewer(record: Record, bundles: list[Bundle]) -> None:
    record.viewers[0] = make_viewer("es", bundles)


def replace_session(record: Record, frame_count: int | None) -> None:
    record.encoder_sessions = [EncoderSession(CHANNEL, frame_count)]


def add_browser_viewer(record: Record, video_arguments: str = "", audio_prefix: bytes = b"mdat") -> Client:
    """Its events 2 to 4 are the description and the two headers. It leaves before the withheld frame."""
    def set_payload(output: OutputUnit, payload: bytes) -> OutputUnit:
        return output._replace(unit=output.unit._replace(payload=payload))

    output_format = FRAGMENT_FORMAT.replace("+frag_discont", "+frag_discont+frag_every_frame")
    header, *fragments = re.split(b"(?s)(?=....moof)", encode_video(f"{output_format} {video_arguments}"))
    messages: list[Any] = [WatchRequest(CHANNEL, "es"), WatchAccepted(START),
                           ChannelDescription("es", "en", tuple((each, 0) for each in MEDIA_LANGUAGES), ()),
                           TrackHeader(AUDIO, "mp4a.40.2", b"")]
    for bundle, fragment in zip(make_bundles("es"), fragments):
        messages += [TrackHeader(VIDEO, "avc3", header)] * (bundle.video_frames[0].unit.flags & KEYFRAME)
        messages.append(bundle._replace(
            video_frames=(set_payload(bundle.video_frames[0], fragment),),
            audio_packets=tuple(set_payload(each, audio_prefix + each.unit.payload[ADTS_HEADER_SIZE:])
                                for each in bundle.audio_packets)))
    record.viewers.append(Client("browser", CHANNEL, [Event(0, message) for message in messages],
                                 is_abandoned=True, is_browser=True))
    return record.viewers[-1]


ALTERATIONS: list[tuple[str, Callable[[Record], object]]] = [
    ("content_skew", lambda record: replace_viewer(record, make_bundles("es", audio_delay_ms=45))),
    ("content_skew", lambda record: replace_file(record, "audio-it/segment-4.m4s",
                                                 encode_audio(FRAGMENT_FORMAT, 45))),
    ("content_skew", lambda record: replace_file(record, "audio-it/playlist.m3u8", b"")),
    ("wrong_picture", lambda record: alter_frame(record, 60, payload=get_frame(30).unit.payload)),
    ("decoder_error", lambda record: alter_frame(record, 30, payload=get_frame(30).unit.payload[:60])),
    ("decoder_error", lambda record: replace_file(record, "audio-fr/segment-4.m4s", b"not media")),
    ("exposed_picture", lambda record: alter_frame(record, WITHHELD_INDEX, payload=b"raw")),
    ("exposed_picture", lambda record: alter_frame(record, 0, payload=b"x264 keyint=60 ")),
    ("exposed_picture", lambda record: alter_frame(record, 5, flags=FALLBACK)),
    ("wrong_fallback_mark", lambda record: alter_frame(record, 5, payload=b"")),
    ("wrong_fallback_mark", lambda record: alter_frame(record, WITHHELD_INDEX, flags=WITHHELD)),
    ("wrong_checksum", lambda record: alter_frame(record, 5, checksum=0)),
    ("wrong_track", lambda record: alter_bundle(
        record, 5, audio_packets=make_bundles("en")[5].audio_packets)),
    ("wrong_timestamp", lambda record: alter_frame(record, 5, timestamp_us=5 * 33_333 + 2_000)),
    ("wrong_caption", lambda record: alter_bundle(record, 5, captions=make_bundles("es")[9].audio_packets)),
    ("missing_unit", lambda record: alter_bundle(record, 5, audio_packets=())),
    ("missing_unit", lambda record: alter_bundle(record, 0, audio_packets=())),
    ("missing_unit", lambda record: replace_session(record, FRAME_COUNT + 1)),
    ("missing_unit", lambda record: replace_session(record, None)),
    ("duplicate_unit", lambda record: alter_frame(record, 5, sequence=4)),
    ("duplicate_unit", lambda record: alter_frame(record, 5, sequence=0)),
    ("undecodable_frame", lambda record: alter_bundle(
        record, 73, video_frames=(get_frame(73)._replace(epochs=((3, 1),)),))),
    ("undecodable_frame", lambda record: alter_frame(record, 59, timestamp_us=3_200_000)),
    ("hls_error", lambda record: add_response(record, "video/part-1.m4s", b"", 404, "no-store")),
    ("hls_error", lambda record: add_response(record, "video/part-1.m4s", b"", 503, "max-age=60")),
    ("hls_divergent_file", lambda record: add_response(record, "video/segment-4.m4s", b"other")),
    ("hls_changed_segment", lambda record: add_response(record, "video/playlist.m3u8",
                                                        PLAYLIST.replace(":2.5", ":2.4").encode())),
    ("hls_wrong_duration", lambda record: alter_playlist(record, ":2.5", ":4.6")),
    ("hls_wrong_duration", lambda record: alter_playlist(record, "0.26667", "0.28")),
    ("hls_unmarked_fallback", lambda record: alter_playlist(record, DATE_RANGE, "")),
    ("hls_unmarked_fallback", lambda record: alter_playlist(
        record, '"withheld"', '"withheld",X-RENDITION="audio-es"')),
    ("browser_wrong_description", lambda record: add_browser_viewer(record).events.pop(2)),
    ("browser_missing_header", lambda record: add_browser_viewer(record).events.pop(3)),
    ("browser_missing_header", lambda record: add_browser_viewer(record).events.pop(35)),
    ("browser_divergent_bundle", lambda record: add_browser_viewer(record, audio_prefix=b"mdat0")),
    ("browser_wrong_picture", lambda record: add_browser_viewer(record, "-vf loop=1:1:40")),
    ("browser_wrong_picture", lambda record: add_browser_viewer(record, "-output_ts_offset 10.1")),
    # One picture too few, and then the withheld one too many.
    ("hls_wrong_picture", lambda record: replace_file(record, "video/segment-4.m4s",
                                                      encode_video(FRAGMENT_FORMAT, WITHHELD_INDEX - 1))),
    ("hls_wrong_picture", lambda record: replace_file(record, "video/segment-4.m4s",
                                                      encode_video(FRAGMENT_FORMAT, FRAME_COUNT))),
]


class MediaCheckerTest(unittest.TestCase):
    def test_accepts_valid_record(self) -> None:
        record = make_record()
        add_browser_viewer(record)
        self.assertEqual(Checker(record, channel_capacity=1).find_violations(), [])

    def test_accepts_output_delays_but_still_requires_description(self) -> None:
        record = make_record()
        events = add_browser_viewer(record).events
        delays = OutputDelays((6000, 0, 0, 0))
        self.assertEqual(decode_message(encode_frame(34, struct.pack("<5I", 4, 6000, 0, 0, 0))), delays)
        events.insert(2, Event(0, delays))
        self.assertEqual(Checker(record, channel_capacity=1).find_violations(), [])
        events.pop(3)
        violations = Checker(record, channel_capacity=1).find_violations()
        self.assertEqual([violation.kind for violation in violations], ["browser_wrong_description"])

    def test_decodes_audio_times_after_timestamp_jump_of_60_days(self) -> None:
        offset_s = 60 * 86_400
        expected = decode_fragments(encode_audio(FRAGMENT_FORMAT), is_video=False)
        actual = decode_fragments(encode_audio(f"{FRAGMENT_FORMAT} -output_ts_offset {offset_s + 10}"),
                                  is_video=False)
        self.assertEqual((len(expected.beep_times), len(actual.beep_times), actual.errors), (2, 2, []))
        for actual_us, expected_us in zip((*actual.beep_times, actual.audio_end_time),
                                          (*expected.beep_times, expected.audio_end_time)):
            self.assertAlmostEqual(actual_us - offset_s * 10**6, expected_us, delta=100)

    def test_reports_each_alteration(self) -> None:
        for index, (expected_kind, alter_record) in enumerate(ALTERATIONS):
            with self.subTest(index=index, expected_kind=expected_kind):
                record = make_record()
                alter_record(record)
                violations = Checker(record, channel_capacity=1).find_violations()
                self.assertIn(expected_kind, {violation.kind for violation in violations})

    def test_every_kind_has_an_alteration(self) -> None:
        source = "".join(Path(__file__).with_name(name).read_text()
                         for name in ("check_media.py", "check_hls.py", "check_browser.py"))
        self.assertEqual(set(re.findall(r'Violation\("(\w+)"', source)), {kind for kind, _ in ALTERATIONS})


if __name__ == "__main__":
    unittest.main()
