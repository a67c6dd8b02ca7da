"""Checks what only browser viewers get. Their cursors and synthetic bundles are checked like native ones."""

from collections.abc import Iterator
from itertools import pairwise

import media_decoder
from check_publishers import Violation
from generations import list_deliveries
from media_decoder import BLACK_INDEX, Content
from protocol import (AUDIO, KEYFRAME, VIDEO, WITHHELD, Bundle, ChannelDescription, OutputDelays,
                      TrackHeader, Unit, VideoFiller, WatchAccepted, WatchRequest)
from record import Client

MEDIA_TIME_OFFSET_US = 10_000_000
# One tick of the 90 kHz clock.
MAX_TIME_ERROR_US = 12
ADTS_HEADER_SIZE = 7


def check_descriptions(client: Client, language: str, languages: tuple[str, ...]) -> Iterator[Violation]:
    messages = (message for _, message in client.events if not isinstance(message, OutputDelays))
    for message, following in pairwise(messages):
        if isinstance(message, WatchAccepted) and not isinstance(following, WatchRequest) and not (
                isinstance(following, ChannelDescription) and following.language == language
                and {name for name, _ in following.outputs} >= set(languages)):
            yield Violation("browser_wrong_description", f"{following!r:.200} follows {message}")


def remove_payloads(bundle: Bundle) -> list[object]:
    return [bundle.captions, *(output._replace(unit=output.unit._replace(payload=b""))
                               for output in bundle.audio_packets + bundle.video_frames)]


def is_same_bundle(bundle: Bundle, native: Bundle) -> bool:
    return remove_payloads(bundle) == remove_payloads(native) and all(
        packet.unit.payload.endswith(b"mdat" + native_packet.unit.payload[ADTS_HEADER_SIZE:])
        for packet, native_packet in zip(bundle.audio_packets, native.audio_packets))


def check_pictures(stream: bytes, frames: list[Unit], native: Content) -> Iterator[Violation]:
    content = media_decoder.decode_fragments(stream, is_video=True)
    for error in content.errors:
        yield Violation("browser_wrong_picture", error)
    for frame in frames:
        time_us = frame.timestamp_us + MEDIA_TIME_OFFSET_US
        times_us = range(time_us - MAX_TIME_ERROR_US, time_us + MAX_TIME_ERROR_US + 1)
        indexes = [content.pictures[each] for each in times_us if each in content.pictures]
        expected_index = BLACK_INDEX if frame.flags & WITHHELD else native.pictures.get(frame.timestamp_us)
        if indexes != [expected_index]:
            yield Violation("browser_wrong_picture", f"{frame[:4]} {indexes=} {expected_index=}")


def check_fragments(client: Client, broadcasts: dict[int, int], generation: int,
                    native_bundles: dict[int, Bundle], native: Content) -> Iterator[Violation]:
    """Compares what `client` got of one generation of a real channel with the native output.

    Native viewers lack the bundles of its splices, and may lack the last ones of a replaced generation.
    """
    is_replaced = any(each > generation and broadcasts[each] == broadcasts[generation] for each in broadcasts)
    unshared_indexes = {
        bundle.bundle_index for _, each, bundle, is_spliced in list_deliveries(client, broadcasts)
        if each == generation and (is_spliced or (is_replaced and bundle.bundle_index not in native_bundles))}
    # Each video header, the fragments that follow it, and their frames.
    streams: list[tuple[list[bytes], list[Unit]]] = []
    header_sources: set[int] = set()
    is_selected = False
    for _, message in client.events:
        if isinstance(message, WatchAccepted):
            is_selected, header_sources = message.cursor.incarnation == generation, set()
        elif is_selected and isinstance(message, TrackHeader):
            header_sources.add(message.source)
            if message.source == VIDEO and (not streams or streams[-1][0][0] != message.header):
                streams.append(([message.header], []))
        elif is_selected and isinstance(message, VideoFiller) and streams:
            streams[-1][0].append(message.fragment)
        elif is_selected and isinstance(message, Bundle):
            index = message.bundle_index
            required = {AUDIO for _ in message.audio_packets} | {
                VIDEO for frame in message.video_frames[:1] if frame.unit.flags & KEYFRAME}
            if not required <= header_sources:
                yield Violation("browser_missing_header", f"bundle {index}: {required=} {header_sources=}")
            header_sources.discard(VIDEO)
            expected = native_bundles.get(index)
            if index not in unshared_indexes and (expected is None or not is_same_bundle(message, expected)):
                yield Violation("browser_divergent_bundle", f"bundle {index} differs from the native one")
            for fragments, frames in streams[-1:]:
                fragments += [frame.unit.payload for frame in message.video_frames]
                frames += [frame.unit for frame in message.video_frames[-1:]]
    for fragments, frames in streams:
        if frames:
            yield from check_pictures(b"".join(fragments), frames, native)
