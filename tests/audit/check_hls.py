"""Checks the HLS responses of all edges against each other, and their content against the native output."""

import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from itertools import groupby
from typing import NamedTuple

import media_decoder
from check_media import check_beeps, list_units
from check_publishers import Violation
from generations import Cut
from media_decoder import BLACK_INDEX, Content
from protocol import MAX_SKEW_US, VIDEO, WITHHELD, Bundle, Unit
from record import HttpResponse

MEDIA_TIME_MARGIN_US = 10_000_000
MAX_SEGMENT_DURATION_S = 4.5
MAX_PART_DURATION_S = 0.27
# Dates and their durations are rounded to milliseconds.
MAX_TIME_ERROR_US = 2_000
MAX_ABSENT_DURATION_US = 1_000_000
# MP4 cannot hide decode-only frames, so they are played within this time of the frame that needs them.
MAX_REFERENCE_SPAN_US = 8_000
# After a lost quorum, edges may differ, and name their remaining files by content.
FIRST_CONTENT_ID = 1 << 62


def remove_diverged_files(playlist: str) -> str:
    return "\n".join(line for line in playlist.splitlines() if all(
        int(number) < FIRST_CONTENT_ID for number in re.findall(r"(?:part|segment)-(\d+)", line)))


def is_reference_picture(bundles: list[Bundle], time_us: int, picture_index: int) -> bool:
    return any(reference.unit.sequence == picture_index
               for bundle in bundles for reference in bundle.video_frames[:-1]
               if reference.unit.payload
               and abs(bundle.video_frames[-1].unit.timestamp_us - time_us) <= MAX_REFERENCE_SPAN_US)


class Segment(NamedTuple):
    header_name: str
    date: str
    duration_s: float


class OpenSegment(NamedTuple):
    """The parts that a playlist lists after its last complete segment."""

    previous_number: int
    duration_s: float
    part_names: list[str]
    header_name: str


class HlsHistory:
    """Keys that are called `rendition` are URL paths that end in a slash."""

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self.segments: defaultdict[str, dict[int, Segment]] = defaultdict(dict)
        self.open_segments: dict[str, OpenSegment] = {}
        self.ended_renditions: set[str] = set()
        self.withheld_spans_us: defaultdict[str, set[tuple[float, float]]] = defaultdict(set)
        # How far dates are ahead of media times. A rendition has several only if its timestamps have stepped.
        self.date_offsets_us: defaultdict[str, set[int]] = defaultdict(set)

    def add_response(self, response: HttpResponse) -> Iterator[Violation]:
        path, status, cache_control, body = response
        if status != 200:
            # The client requests only listed files, so only a playlist may be unknown.
            is_expected = status == 503 or (status == 404 and path.endswith(".m3u8"))
            if not is_expected or "no-store" not in cache_control:
                yield Violation("hls_error", f"{path} {status=} {cache_control=} {body!r:.200}")
        elif path.endswith("playlist.m3u8"):
            yield from self.add_playlist(path.removesuffix("playlist.m3u8"), body.decode())
        elif not path.endswith(".m3u8") and self.files.setdefault(path, body) != body:
            yield Violation("hls_divergent_file", path)

    def add_playlist(self, rendition: str, playlist: str) -> Iterator[Violation]:
        header_name, date, duration_s = "", "", 0.0
        previous_number = -1
        for line in playlist.splitlines():
            if match := re.match(r'#EXT-X-MAP:URI="(.*)"', line):
                header_name = match[1]
            elif match := re.match(r"#EXT-X-PROGRAM-DATE-TIME:(.*)", line):
                date = match[1]
            elif match := re.search(r'START-DATE="(.*)",DURATION=([\d.]+),X-CONTENT="withheld"', line):
                name = re.search(r'X-RENDITION="(.*?)"', line)
                if name and not rendition.endswith(f"/{name[1]}/"):
                    continue
                start_s = datetime.fromisoformat(match[1]).timestamp()
                self.withheld_spans_us[rendition].add((start_s * 1e6, (start_s + float(match[2])) * 1e6))
            elif match := re.match(r"#EXT(INF:|-X-PART:DURATION=)([\d.]+)", line):
                duration_s = float(match[2])
                if duration_s > (MAX_SEGMENT_DURATION_S if match[1] == "INF:" else MAX_PART_DURATION_S):
                    yield Violation("hls_wrong_duration", f"{rendition} {date} {line}")
            elif (match := re.match(r"segment-(\d+)", line)) and int(match[1]) < FIRST_CONTENT_ID:
                segment, previous_number = Segment(header_name, date, duration_s), int(match[1])
                if (known := self.segments[rendition].setdefault(int(match[1]), segment)) != segment:
                    yield Violation("hls_changed_segment", f"{rendition}{line} {segment} {known=}")
        # A part's number is its media time.
        for date, number in re.findall(r'DATE-TIME:(.*)\n(?:#EXT-X-DATERANGE.*\n)*#EXT-X-PART:.*"part-(\d+)',
                                       playlist):
            if int(number) < FIRST_CONTENT_ID:
                date_us = round(datetime.fromisoformat(date).timestamp() * 1e6)
                self.date_offsets_us[rendition].add(date_us - int(number))
        shared_playlist = remove_diverged_files(playlist)
        parts = re.findall(r'#EXT-X-PART:DURATION=([\d.]+).*URI="([^?"]*)',
                           shared_playlist.rpartition("\nsegment-")[2])
        open_segment = OpenSegment(previous_number, sum(float(duration) for duration, _ in parts),
                                   [name for _, name in parts], header_name)
        self.open_segments[rendition] = max(self.open_segments.get(rendition, open_segment), open_segment)
        if "#EXT-X-ENDLIST" in playlist:
            self.ended_renditions.add(rendition)

    def decode_rendition(self, rendition: str) -> Content:
        """Returns the content in source time. Missing files leave gaps, which the callers report."""
        contents = []
        files = [(segment.header_name, f"segment-{number}.m4s")
                 for number, segment in sorted(self.segments[rendition].items())]
        if open_segment := self.open_segments.get(rendition):
            files += [(open_segment.header_name, name) for name in open_segment.part_names]
        for header_name, group in groupby(files, lambda file: file[0]):
            names = [header_name, *(name for _, name in group)]
            data = b"".join(self.files.get(rendition + name, b"") for name in names)
            contents.append(media_decoder.decode_fragments(data, rendition.endswith("/video/")))
        return Content(
            {time - MEDIA_TIME_MARGIN_US: index
             for each in contents for time, index in each.pictures.items()},
            [time - MEDIA_TIME_MARGIN_US for each in contents for time in each.beep_times],
            [error for each in contents for error in each.errors],
            max((each.audio_end_time for each in contents), default=0) - MEDIA_TIME_MARGIN_US)

    def find_start_time_us(self, root: str) -> float:
        return min(self.decode_rendition(f"{root}video/").pictures, default=float("inf")) - MAX_TIME_ERROR_US

    def is_truncation_allowed(self, rendition: str, end_time_us: float, frames: list[Unit],
                              cut: Cut | None) -> bool:
        """Whether the frames after `end_time_us` may be absent, which only a lossy takeover allows.

        HLS lacks the output that the generation released after its replacement. An edge that was cut off
        meanwhile does not end the playlist, and so also lacks the open part.
        """
        if cut is None or not frames:
            return False
        open_part_duration_us = 0 if rendition in self.ended_renditions else MAX_PART_DURATION_S * 1e6
        return end_time_us >= max(cut.released_timestamp_us - open_part_duration_us,
                                  frames[-1].timestamp_us - MAX_ABSENT_DURATION_US)

    def check_video(self, rendition: str, bundles: list[Bundle], native: Content,
                    cut: Cut | None) -> Iterator[Violation]:
        frames = list_units(bundles, VIDEO)
        # A withheld frame is black, even if a later bundle has its processed picture as a decode-only frame.
        withheld_times_us = {frame.timestamp_us for frame in frames if frame.flags & WITHHELD}
        native = Content({time: index for time, index in native.pictures.items()
                          if time not in withheld_times_us})
        content = self.decode_rendition(rendition)
        yield from (Violation("decoder_error", f"{rendition} {error}") for error in content.errors)
        end_time_us = max(content.pictures, default=float("-inf")) + MAX_TIME_ERROR_US
        if self.is_truncation_allowed(rendition, end_time_us, frames, cut):
            frames = [frame for frame in frames if frame.timestamp_us <= end_time_us]
        required = Content({frame.timestamp_us: native.pictures[frame.timestamp_us] for frame in frames
                            if frame.timestamp_us in native.pictures})
        for first, second, problem in ((required, content, "missing"), (content, native, "unexpected")):
            times = sorted(second.pictures)
            for time, index in first.pictures.items():
                nearby_times = times[bisect_left(times, time - MAX_TIME_ERROR_US):
                                     bisect_left(times, time + MAX_TIME_ERROR_US)]
                if index != BLACK_INDEX and index not in map(second.pictures.get, nearby_times) and not (
                        first is content and is_reference_picture(bundles, time, index)):
                    yield Violation("hls_wrong_picture", f"{rendition} {time=} {index=} is {problem}")
        # All parts of a short generation may be named by their content.
        offsets_us = self.date_offsets_us[rendition] or set().union(*self.date_offsets_us.values())
        for frame in frames:
            time = frame.timestamp_us + MEDIA_TIME_MARGIN_US
            if frame.flags & WITHHELD and not any(
                    start - MAX_TIME_ERROR_US <= time + offset <= end + MAX_TIME_ERROR_US
                    for start, end in self.withheld_spans_us[rendition] for offset in offsets_us):
                yield Violation("hls_unmarked_fallback", f"{rendition} {frame[:4]}")

    def check_audio(self, rendition: str, frames: list[Unit],
                    cut: Cut | None) -> Iterator[Violation]:
        content = self.decode_rendition(rendition)
        yield from (Violation("decoder_error", f"{rendition} {error}") for error in content.errors)
        end_time_us = content.audio_end_time + MAX_SKEW_US
        is_truncated = self.is_truncation_allowed(rendition, end_time_us, frames, cut)
        for kind, evidence in check_beeps(frames, content, is_truncated):
            yield Violation(kind, f"{rendition} {evidence}")
