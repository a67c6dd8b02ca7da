"""Checks one native output of a real channel. Its encoder is ffmpeg, so the content identifies each unit."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise

from check_publishers import Violation
from fallback_marks import has_consistent_marks, lacks_analysis
from media_clients import BEEP_FRAME_PHASE, FRAME_RATE
from media_decoder import MIN_BEEP_DURATION_S, Content
from protocol import (AUDIO, DECODE_ONLY, FALLBACK, FALLBACK_EPOCH, KEYFRAME, MAX_SKEW_US, REPEATED,
                      UNTRANSLATED, VIDEO, WITHHELD, Bundle, OutputUnit, Unit, compute_crc32c)
from record import EncoderSession

FRAME_INTERVAL_US = 1e6 / FRAME_RATE
# RTMP rounds to milliseconds, and audio may be 10 ms from the encoder's clock.
MAX_TIMESTAMP_ERRORS_US = (1_100, 11_000)
MAX_KEYFRAME_INTERVAL_US = 2_100_000
BEEP_INTERVAL_US = 1_000_000
# A beep is expected only if the frames this far around it exist, so that no restart has cut it.
BEEP_MARGIN_FRAME_COUNT = 9


def list_units(bundles: Sequence[Bundle], source: int) -> list[Unit]:
    return [output.unit for bundle in bundles
            for output in (bundle.video_frames[-1:] if source == VIDEO else bundle.audio_packets)]


def check_marks(language: str, bundle: Bundle) -> Iterator[Violation]:
    for output in bundle.video_frames + bundle.audio_packets + bundle.captions:
        unit = output.unit
        if unit.checksum != compute_crc32c(unit.payload):
            yield Violation("wrong_checksum", f"{unit[:7]}")
        if not unit.flags & DECODE_ONLY and not has_consistent_marks(output):
            yield Violation("wrong_fallback_mark", f"{unit[:4]} {output[1:]}")
        if lacks_analysis(output) and not unit.flags & REPEATED:
            yield Violation("exposed_picture", f"{unit[:4]} is shown without its analysis")
    for unit, epochs, _ in bundle.video_frames:
        is_raw = FALLBACK_EPOCH in epochs
        # The gateway keeps x264's version message, which names the encoder's settings.
        if is_raw and unit.payload or b"keyint=60 " in unit.payload or b"keyint=100 " in unit.payload:
            yield Violation("exposed_picture", f"{unit[:4]} {epochs}")
        if not is_raw == bool(unit.flags & WITHHELD) == (not unit.payload):
            yield Violation("wrong_fallback_mark", f"{unit[:4]} {epochs} payload_size={len(unit.payload)}")
    for unit, _, _ in bundle.audio_packets:
        if not unit.flags & FALLBACK and unit.flags & UNTRANSLATED:
            yield Violation("wrong_track", f"{unit[:4]} {language=}")


def check_sequences(units: list[Unit], session_count: int, is_from_start: bool) -> Iterator[Violation]:
    """Only a new connection of the encoder may break the sequence, and it restarts at zero."""
    if is_from_start and (not units or units[0].sequence != 0):
        yield Violation("missing_unit", f"the output starts with {[unit[:4] for unit in units[:1]]}")
    if sum(unit.sequence == 0 for unit in units) > session_count:
        yield Violation("duplicate_unit", f"sequence=0 occurs more often than {session_count=}")
    for previous, unit in pairwise(units):
        if unit.sequence > previous.sequence + 1:
            yield Violation("missing_unit", f"between {previous[:4]} and {unit[:4]}")
        elif 0 < unit.sequence <= previous.sequence:
            yield Violation("duplicate_unit", f"{unit[:4]} after {previous[:4]}")
        elif unit.sequence != 0:
            interval_us = FRAME_INTERVAL_US if unit.source == VIDEO else previous.duration_us
            error_us = unit.timestamp_us - previous.timestamp_us - interval_us
            if abs(error_us) > MAX_TIMESTAMP_ERRORS_US[unit.source]:
                yield Violation("wrong_timestamp", f"{unit[:4]} after {previous[:4]}")


def check_keyframes(frames: list[OutputUnit]) -> Iterator[Violation]:
    previous_epochs, keyframe_time_us = None, 0
    for unit, epochs, _ in frames:
        if unit.flags & KEYFRAME:
            keyframe_time_us = unit.timestamp_us
        elif unit.payload and (
                epochs != previous_epochs or unit.timestamp_us - keyframe_time_us > MAX_KEYFRAME_INTERVAL_US):
            yield Violation("undecodable_frame", f"{unit[:4]} {epochs} {keyframe_time_us=}")
        previous_epochs = epochs


def check_beeps(frames: list[Unit], content: Content, is_truncated: bool = False) -> Iterator[Violation]:
    """The source has a beep at every frame whose index is BEEP_FRAME_PHASE modulo the frame rate.

    With `is_truncated`, a beep that the end of the audio cuts off may be absent, but not shifted.
    """
    for before, frame, after in zip(frames, frames[BEEP_MARGIN_FRAME_COUNT:],
                                    frames[2 * BEEP_MARGIN_FRAME_COUNT:]):
        if (frame.sequence % FRAME_RATE == BEEP_FRAME_PHASE
                and after.sequence - before.sequence == 2 * BEEP_MARGIN_FRAME_COUNT):
            skew_us = min((time - frame.timestamp_us for time in content.beep_times), key=abs, default=None)
            is_absent = skew_us is None or abs(skew_us) > BEEP_INTERVAL_US / 2
            detection_time = frame.timestamp_us + MAX_SKEW_US + MIN_BEEP_DURATION_S * 1e6
            if is_truncated and is_absent and content.audio_end_time < detection_time:
                continue
            if skew_us is None or abs(skew_us) > MAX_SKEW_US:
                yield Violation("content_skew", f"{frame[:4]} {skew_us=}")


def check_content(frames: list[Unit], content: Content) -> Iterator[Violation]:
    for error in content.errors:
        yield Violation("decoder_error", error)
    for index, frame in enumerate(frames):
        picture_index = content.pictures.get(frame.timestamp_us)
        is_marked_repeat = (frame.flags & REPEATED and index > 0 and picture_index is not None
                            and picture_index == content.pictures.get(frames[index - 1].timestamp_us))
        if frame.payload and picture_index != frame.sequence and not is_marked_repeat:
            yield Violation("wrong_picture", f"{frame[:4]} {picture_index=}")
    yield from check_beeps(frames, content)


def check_media_output(language: str, bundles: list[Bundle], content: Content, sessions: list[EncoderSession],
                       is_from_start: bool, is_to_end: bool) -> Iterator[Violation]:
    audio_counts: Counter[int] = Counter()
    for bundle in bundles:
        yield from check_marks(language, bundle)
        audio_counts.update(output.unit.timestamp_us for output in bundle.audio_packets)
        for caption, _, _ in bundle.captions:
            audio_counts[caption.timestamp_us] -= 1
            if audio_counts[caption.timestamp_us] < 0:
                yield Violation("wrong_caption", f"{caption[:6]} is repeated or lacks audio")
    frames, packets = list_units(bundles, VIDEO), list_units(bundles, AUDIO)
    for units in (frames, packets):
        yield from check_sequences(units, len(sessions), is_from_start)
    if is_to_end and (not frames or frames[-1].sequence + 1 != sessions[-1].frame_count):
        yield Violation("missing_unit", f"the output ends with {[unit[:4] for unit in frames[-1:]]} "
                                        f"frame_count={sessions[-1].frame_count}")
    yield from check_keyframes([frame for bundle in bundles for frame in bundle.video_frames])
    yield from check_content(frames, content)
