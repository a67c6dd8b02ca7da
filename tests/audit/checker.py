"""Checks a record against the promises that README.md lists."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator
from itertools import pairwise, product
from typing import NamedTuple

import media_decoder
from check_admin import check_events, check_parameter_changes
from check_browser import check_descriptions, check_fragments
from check_hls import HlsHistory
from check_media import check_marks, check_media_output, check_sequences, list_units
from check_publishers import (ACKNOWLEDGED, SourceHistory, SourceUnit, UnitKey, Violation, check_last_message,
                              get_unit_key)
from check_shortages import ShortageChecker, find_shortage_end_time
from check_stalls import MAX_RESUME_S, check_stalls, list_capture_times
from fallback_marks import has_consistent_marks, is_fallback, lacks_analysis
from generations import find_broadcasts, find_cut, list_deliveries, list_generations
from protocol import (AUDIO, DECODE_ONLY, FALLBACK_EPOCH, KEYFRAME, LANGUAGES, MAX_SKEW_US, VIDEO, Bundle,
                      Cursor, EndOfStream, Epoch, LostRange, OutputUnit, Progress, Unit, UnitsLost,
                      WatchAccepted, WatchRequest, compute_crc32c)
from record import Client, EncoderSession, Interval, Record, TimedFault

# After a lossy takeover, HLS continues at the next keyframe that repeats nothing.
MAX_HLS_RESTART_US = 3_100_000
# channel, broadcast or generation, and language
OutputKey = tuple[str, int, str]


class Reading(NamedTuple):
    """What one viewer has received."""

    name: str
    bundles: list[Bundle]
    # Of each bundle.
    generations: list[int]
    losses: list[LostRange]
    is_from_start: bool
    is_to_end: bool


def list_shown_units(bundle: Bundle) -> tuple[OutputUnit, ...]:
    return bundle.video_frames[-1:] + bundle.audio_packets


def list_track_units(bundle: Bundle, language: str) -> list[tuple[str, OutputUnit]]:
    tracks = (("video", bundle.video_frames[-1:]), (language, bundle.audio_packets),
              ("captions", bundle.captions))
    return [(track, output) for track, outputs in tracks for output in outputs]


class Checker:
    def __init__(self, record: Record, channel_capacity: int) -> None:
        self.record = record
        self.channel_capacity = channel_capacity
        self.history = SourceHistory()
        self.hls = HlsHistory()
        self.broadcasts = find_broadcasts(record)
        # By generation, the first version seen of each bundle that no splice has trimmed.
        self.outputs: dict[OutputKey, dict[int, Bundle]] = {}
        # Likewise for browser viewers of real channels.
        self.fragment_outputs: dict[OutputKey, dict[int, Bundle]] = {}
        self.end_indexes: dict[OutputKey, int] = {}
        # By broadcast, without those browser viewers.
        self.readings: dict[OutputKey, list[Reading]] = {}
        self.results_by_input: dict[Hashable, bytes] = {}
        self.inputs_by_result: dict[bytes, Hashable] = {}
        self.longest_gaps_s: dict[str, float] = {}
        self.counts: Counter[str] = Counter()

    def find_violations(self) -> list[Violation]:
        violations: list[Violation] = []

        def add_violations(context: object, found: Iterator[Violation]) -> None:
            violations.extend(Violation(kind, f"{context}: {evidence}") for kind, evidence in found)

        for client in self.record.publishers:
            add_violations(client.name, self.history.add_publisher(client))
        for client in self.record.publishers + self.record.viewers:
            if find_shortage_end_time(client) is None:
                add_violations(client.name, check_last_message(client))
        shortages = ShortageChecker(self.record, self.history)
        add_violations("shortage", shortages.find_violations())
        self.counts.update(ended_channels=len(shortages.end_times), suspended_seconds=round(
            sum(end - start for intervals in shortages.suspensions.values() for start, end in intervals)))
        for channel in shortages.end_times:
            self.history.ended_incarnations.add(
                max(incarnation for name, incarnation in self.history.units if name == channel))
        for client in self.record.viewers:
            add_violations(client.name, self.check_viewer(client))
            for fault in self.record.timed_faults:
                add_violations(f"{client.name}, {fault.name}", self.check_resume(client, fault))
            for interval in self.record.continuous_intervals:
                add_violations(client.name, check_stalls(
                    self.record, client, interval, shortages.list_unserved_intervals(client.channel),
                    self.longest_gaps_s))
        for response in self.record.http_responses:
            add_violations("HLS", self.hls.add_response(response))
        broadcasts = {*self.history.units, *(key[:2] for key in self.readings)}
        for key in sorted((*key, language) for key in broadcasts
                          for language in self.record.get_languages(key[0])):
            add_violations(key, self.check_readings(key))
        for key in self.outputs:
            add_violations(key, self.check_shared_video(key))
        add_violations("admission", self.check_admission())
        add_violations("events", check_events(self.record, self.history, self.broadcasts))
        add_violations("channel set", check_parameter_changes(self.record, self.broadcasts))
        return violations

    def check_viewer(self, client: Client) -> Iterator[Violation]:
        """Checks timestamp order and agreement with other viewers, across reconnects and takeovers."""
        request = client.get_request()
        if not isinstance(request, WatchRequest):
            return
        yield from self.check_cursors(client, request)
        if client.is_browser:
            yield from check_descriptions(client, request.language, self.record.get_languages(client.channel))
        has_fragments = client.is_browser and client.channel in self.record.real_channels
        outputs = self.fragment_outputs if has_fragments else self.outputs
        last_timestamps_us = dict(zip((VIDEO, AUDIO), request.last_timestamps_us))
        deliveries = list(list_deliveries(client, self.broadcasts))
        for _, generation, bundle, is_spliced in deliveries:
            self.counts["browser_bundles" if client.is_browser else "native_bundles"] += 1
            self.counts["spliced_bundles"] += is_spliced
            cursor = Cursor(generation, bundle.bundle_index)
            known_bundles = outputs.setdefault((client.channel, generation, request.language), {})
            if not is_spliced and known_bundles.setdefault(bundle.bundle_index, bundle) != bundle:
                yield Violation("divergent_bundle", f"{cursor} differs from another viewer's")
            for unit, _, _ in list_shown_units(bundle):
                previous_us = last_timestamps_us.get(unit.source)
                if previous_us is not None and unit.timestamp_us <= previous_us:
                    yield Violation("timestamp_regression", f"{cursor} {unit[:4]} {previous_us=}")
                last_timestamps_us[unit.source] = unit.timestamp_us
        generations = list_generations(client)
        is_to_end = isinstance(client.events[-1].message, EndOfStream)
        if generations and (deliveries or is_to_end) and not has_fragments:
            losses = [each for _, message in client.events if isinstance(message, UnitsLost)
                      for each in message.ranges]
            is_from_start = request.cursor is not None and request.cursor.next_bundle == 0
            key = (client.channel, self.broadcasts[generations[0]], request.language)
            self.readings.setdefault(key, []).append(
                Reading(client.name, [each.bundle for each in deliveries],
                        [each.generation for each in deliveries], losses, is_from_start, is_to_end))

    def check_cursors(self, client: Client, request: WatchRequest) -> Iterator[Violation]:
        """Only a lossy takeover of the same broadcast moves a cursor."""
        cursor = request.cursor
        for _, message in client.events:
            if isinstance(message, WatchAccepted):
                generation = message.cursor.incarnation
                if cursor and message.cursor != cursor and (
                        generation <= cursor.incarnation
                        or self.broadcasts[generation] != self.broadcasts[cursor.incarnation]):
                    yield Violation("wrong_cursor", f"accepted={message.cursor} expected={cursor}")
                cursor = message.cursor
            elif cursor and isinstance(message, Bundle):
                if message.bundle_index != cursor.next_bundle:
                    yield Violation("wrong_cursor", f"bundle_index={message.bundle_index} expected={cursor}")
                cursor = Cursor(cursor.incarnation, message.bundle_index + 1)
            elif cursor and isinstance(message, EndOfStream):
                key = (client.channel, cursor.incarnation, request.language)
                if (other_end := self.end_indexes.setdefault(key, cursor.next_bundle)) != cursor.next_bundle:
                    yield Violation("divergent_end", f"{cursor} {other_end=}")
                # For a real channel, the encoder's frame count shows an early end.
                if not (request.is_pinned or client.channel in self.record.real_channels
                        or self.broadcasts[cursor.incarnation] in self.history.ended_incarnations):
                    yield Violation("early_end", f"{cursor} is in no incarnation that its publisher ended")

    def check_shared_video(self, key: OutputKey) -> Iterator[Violation]:
        reference_bundles = self.outputs.get((*key[:2], LANGUAGES[0]), {})
        for index, bundle in self.outputs[key].items():
            if reference_bundles.get(index, bundle).video_frames != bundle.video_frames:
                yield Violation("divergent_video", f"bundle {index} differs from language={LANGUAGES[0]}")

    def check_readings(self, key: OutputKey) -> Iterator[Violation]:
        """Checks one complete reading, and each other one that is not simply a part of it."""
        readings = self.readings.get(key, [])
        complete = next((each for each in reversed(readings) if each.is_from_start and each.is_to_end), None)
        if complete is None:
            yield Violation("incomplete_output", "no viewer has read it from its first bundle to its end")
        offsets = {bundle.bundle_index: offset
                   for offset, bundle in enumerate(complete.bundles if complete else [])}
        for reading in readings:
            if complete and reading is not complete and is_part(reading, complete, offsets):
                continue
            found = list(self.check_bundles(key, reading))
            if key[0] not in self.record.real_channels:
                found += self.check_output(key, reading)
            elif reading is complete:
                found += self.check_real_output(key, reading.bundles)
            else:
                found += (each for bundle in reading.bundles for each in check_marks(key[2], bundle))
                for source in (VIDEO, AUDIO):
                    found += check_sequences(list_units(reading.bundles, source),
                                             len(self.list_sessions(key[0])), reading.is_from_start)
            yield from (Violation(kind, f"{reading.name}: {evidence}") for kind, evidence in found)

    def check_bundles(self, key: OutputKey, reading: Reading) -> Iterator[Violation]:
        """The checks that need no knowledge of the source."""
        channel, _, language = key
        # By generation, because only the pair of both is ordered. check_cursors checks the generations.
        last_epochs: defaultdict[int, dict[tuple[str, int], Epoch]] = defaultdict(dict)
        has_subtitles = channel in self.record.real_channels
        stage_counts = {"video": 1, language: 2, "captions": 3 if has_subtitles else 2}
        for generation, bundle in zip(reading.generations, reading.bundles):
            found = list(check_skew(bundle))
            for track, output in list_track_units(bundle, language):
                found += check_epochs(track, output, stage_counts[track], last_epochs[generation])
            yield from (Violation(kind, f"bundle {bundle.bundle_index}: {text}") for kind, text in found)

    def list_sessions(self, channel: str) -> list[EncoderSession]:
        return [session for session in self.record.encoder_sessions
                if session.channel == channel] or [EncoderSession(channel, None)]

    def check_real_output(self, key: OutputKey, bundles: list[Bundle]) -> Iterator[Violation]:
        channel, broadcast, language = key
        frames, packets = list_units(bundles, VIDEO), list_units(bundles, AUDIO)
        content = media_decoder.decode_units(
            [unit for bundle in bundles for unit, _, _ in bundle.video_frames if unit.payload], packets)
        broadcasts = [each[1] for each in self.readings if each[0] == channel]
        yield from check_media_output(language, bundles, content, self.list_sessions(channel),
                                      broadcast == min(broadcasts), broadcast == max(broadcasts))
        generations = sorted(each for each in self.broadcasts if self.broadcasts[each] == broadcast)
        for generation, client in product(generations, self.record.viewers):
            request = client.get_request()
            if client.is_browser and request and request[:2] == (channel, language):
                output = self.outputs.get((channel, generation, language), {})
                yield from check_fragments(client, self.broadcasts, generation, output, content)
        yield from self.check_hls(key, generations, bundles, content)
        self.counts.update(real_units=len(frames) + len(packets), beeps=len(content.beep_times),
                           withheld_frames=len(frames) - len(content.pictures),
                           real_reference_frames=sum(bool(unit.payload) for bundle in bundles
                                                     for unit, _, _ in bundle.video_frames[:-1]))

    def check_hls(self, key: OutputKey, generations: list[int], bundles: list[Bundle],
                  content: media_decoder.Content) -> Iterator[Violation]:
        """Each generation has playlists of its own, up to the last frame that a viewer has got from it."""
        channel, broadcast, language = key
        end_us = float("-inf")
        for generation in generations:
            root = f"/live/{channel}/{generation}/"
            start_us = end_us
            if generation != broadcast:
                start_us = max(end_us, min(self.hls.find_start_time_us(root), end_us + MAX_HLS_RESTART_US))
            released = list(self.outputs.get((channel, generation, LANGUAGES[0]), {}).values())
            end_us = float("inf") if generation == generations[-1] else max(
                [end_us, *(frame.timestamp_us for frame in list_units(released, VIDEO))])
            listed = [bundle for bundle in bundles for frame in bundle.video_frames[-1:]
                      if start_us < frame.unit.timestamp_us <= end_us]
            cut = find_cut(self.record, channel, self.broadcasts, generation)
            yield from self.hls.check_audio(f"{root}audio-{language}/", list_units(listed, VIDEO), cut)
            if language == LANGUAGES[0]:
                yield from self.hls.check_video(f"{root}video/", listed, content, cut)

    def check_output(self, key: OutputKey, reading: Reading) -> Iterator[Violation]:
        channel, broadcast, language = key
        sent_units = self.history.units.get((channel, broadcast), {})
        occurrences: Counter[UnitKey] = Counter()
        caption_occurrences: Counter[UnitKey] = Counter()
        previous_frame: OutputUnit | None = None
        for bundle in reading.bundles:
            found: list[Violation] = []
            for frame in bundle.video_frames[-1:]:
                # A viewer that starts at a cursor has the earlier frames.
                if previous_frame or reading.is_from_start:
                    found += check_frame(bundle, previous_frame, sent_units)
                previous_frame = frame
                self.counts["duplicate_takeovers"] += len(bundle.video_frames) > 1 and not is_fallback(frame)
            occurrences.update(get_unit_key(output.unit) for output in list_shown_units(bundle))
            for caption in bundle.captions:
                # A caption has the key of its audio unit, and does not precede it.
                caption_key = get_unit_key(caption.unit)
                caption_occurrences[caption_key] += 1
                lacks_audio = reading.is_from_start and not occurrences[caption_key]
                if lacks_audio or caption_occurrences[caption_key] > 1:
                    found.append(Violation("wrong_caption", f"{caption.unit[:6]} is repeated or lacks audio"))
            for track, output in list_track_units(bundle, language):
                found += self.check_unit(track, channel, output, sent_units.get(get_unit_key(output.unit)))
            yield from (Violation(kind, f"bundle {bundle.bundle_index}: {text}") for kind, text in found)
        for source in (VIDEO, AUDIO):
            units = {unit_key: sent for unit_key, sent in sent_units.items() if unit_key[0] == source}
            yield from self.check_completeness(channel, reading, units, occurrences)

    def check_completeness(self, channel: str, reading: Reading, units: dict[UnitKey, SourceUnit],
                           occurrences: Counter[UnitKey]) -> Iterator[Violation]:
        """A unit may be missing only if the viewer was told, and the scenario has destroyed its disks."""
        timestamps_us = {key: sent.unit.timestamp_us + sent.timestamp_offset_us for key, sent in units.items()
                         if sent.outcome == ACKNOWLEDGED}
        received_us = [timestamp_us for key, timestamp_us in timestamps_us.items() if occurrences[key]]
        first_us = float("-inf") if reading.is_from_start else min(received_us, default=float("inf"))
        last_us = float("inf") if reading.is_to_end else max(received_us, default=float("-inf"))
        destroyed_keys = self.list_destroyed_units(channel) if reading.losses else set()
        self.counts["acknowledged_unit_checks"] += len(received_us)
        for key, sent in units.items():
            if occurrences[key] > 1:
                yield Violation("duplicate_unit", f"{sent.unit[:6]} count={occurrences[key]}")
            if occurrences[key] or key not in timestamps_us or not first_us < timestamps_us[key] < last_us:
                continue
            if not any(source == key[0] and first <= timestamps_us[key] < end
                       for source, first, end in reading.losses):
                yield Violation("missing_unit", f"{sent.unit[:6]}")
            elif key not in destroyed_keys:
                yield Violation("needless_loss", f"{sent.unit[:6]}")

    def list_destroyed_units(self, channel: str) -> set[UnitKey]:
        return {key for start, end in self.record.data_loss_intervals
                for key, time in list_capture_times(self.record, channel).items() if start <= time <= end}

    def check_unit(self, track: str, channel: str, output: OutputUnit,
                   sent: SourceUnit | None) -> Iterator[Violation]:
        unit = output.unit
        if sent is None or not sent.is_valid or sent.outcome not in (None, ACKNOWLEDGED):
            yield Violation("unexpected_unit", f"{track} {unit[:6]} is unsent, invalid or rejected")
            return
        if unit.checksum != compute_crc32c(unit.payload):
            yield Violation("wrong_checksum", f"{track} {unit[:7]}")
        if sent.outcome == ACKNOWLEDGED and unit.timestamp_us != (
                sent.unit.timestamp_us + sent.timestamp_offset_us):
            yield Violation("wrong_timestamp", f"{track} {unit[:4]} offset_us={sent.timestamp_offset_us}")
        if not has_consistent_marks(output):
            yield Violation("wrong_fallback_mark", f"{track} {unit[:4]} {output[1:]}")
        self.counts["fallback_units"] += is_fallback(output)
        if track == "captions":
            return
        if set(output.epochs) == {FALLBACK_EPOCH}:
            if unit.payload != sent.unit.payload:
                yield Violation("wrong_payload", f"{track} {unit[:4]} is not the source's raw payload")
        elif unit.payload == sent.unit.payload:
            yield Violation("unmarked_fallback", f"{track} {unit[:4]} {output.epochs}")
        elif len(unit.payload) != len(sent.unit.payload):
            yield Violation("wrong_payload", f"{track} {unit[:4]} payload_size={len(unit.payload)}")
        elif not lacks_analysis(output):
            # A synthetic result is a function of the track, the epochs and the input, and inputs repeat.
            # So a result that a stale worker computed differs from the others under the epoch that it claims.
            stage = "denoise" if output.epochs[-1] == FALLBACK_EPOCH else track
            inputs = (channel, stage, output.epochs, sent.unit.payload)
            if (self.results_by_input.setdefault(inputs, unit.payload) != unit.payload
                    or self.inputs_by_result.setdefault(unit.payload, inputs) != inputs):
                yield Violation("wrong_result", f"{track} {unit[:4]} {output.epochs}")

    def check_resume(self, client: Client, fault: TimedFault) -> Iterator[Violation]:
        """Limits the time between a live viewer's bundles; between processed ones if there is a spare."""
        request = client.get_request()
        if not isinstance(request, WatchRequest) or request.is_pinned or client.is_abandoned:
            return
        if client.events[0].time > fault.interval.start:
            return
        times = [fault.interval.start]
        for time, message in client.events:
            if isinstance(message, Bundle) and fault.interval.start < time < fault.interval.end:
                sources = {output.unit.source for output in list_shown_units(message) if is_fallback(output)}
                if sources - {fault.affected_source}:
                    yield Violation("bystander_fallback", f"bundle {message.bundle_index} {sources=}")
                if not (sources and fault.has_spare_processor):
                    times.append(time)
        times.append(fault.interval.end)
        gap_s = max(self.record.measure_duration_s(Interval(*pair)) for pair in pairwise(times))
        self.longest_gaps_s[fault.name] = max(self.longest_gaps_s.get(fault.name, 0), round(gap_s, 3))
        if gap_s > MAX_RESUME_S:
            yield Violation("late_resume", f"{gap_s=:.3f}")

    def check_admission(self) -> Iterator[Violation]:
        """A channel holds capacity at least from its acceptance until its publisher's last unit."""
        for fault in self.record.timed_faults:
            time = fault.interval.end
            channels = {
                client.channel for client in self.record.publishers
                if any(event.time < time and isinstance(event.message, Progress) for event in client.events)
                and any(event.time > time - 0.1 and isinstance(event.message, Unit)
                        for event in client.events)}
            if len(channels) > self.channel_capacity:
                yield Violation("excess_admission", f"count={len(channels)} capacity={self.channel_capacity}")


def is_part(reading: Reading, complete: Reading, offsets: dict[int, int]) -> bool:
    """`offsets` maps the index of each bundle of `complete` to its position there."""
    end = len(complete.bundles)
    first = offsets.get(reading.bundles[0].bundle_index, end) if reading.bundles else end
    if not reading.is_to_end:
        end = first + len(reading.bundles)
    part = complete.bundles[0 if reading.is_from_start else first:end]
    return reading.bundles == part and not complete.losses


def check_skew(bundle: Bundle) -> Iterator[Violation]:
    for frame, packet in product(bundle.video_frames[-1:], bundle.audio_packets):
        if abs(skew_us := packet.unit.timestamp_us - frame.unit.timestamp_us) > MAX_SKEW_US:
            yield Violation("skew", f"{skew_us=}")


def check_epochs(track: str, output: OutputUnit, stage_count: int,
                 last_epochs: dict[tuple[str, int], Epoch]) -> Iterator[Violation]:
    if len(output.epochs) != stage_count or output.unit.source != (VIDEO if track == "video" else AUDIO):
        yield Violation("wrong_track", f"{track} {output.unit[:4]} {output.epochs}")
    for stage_index, epoch in enumerate(output.epochs):
        if epoch != FALLBACK_EPOCH:
            last_epoch = last_epochs.get((track, stage_index), epoch)
            if epoch < last_epoch:
                yield Violation("stale_epoch", f"{track} {stage_index=} {epoch=} {last_epoch=}")
            last_epochs[track, stage_index] = max(epoch, last_epoch)


def check_frame(bundle: Bundle, previous: OutputUnit | None,
                sent_units: dict[UnitKey, SourceUnit]) -> Iterator[Violation]:
    """Checks that a decoder has the frames that the bundle's frame depends on."""
    frame = bundle.video_frames[-1]
    is_raw = FALLBACK_EPOCH in frame.epochs
    reference = previous.unit if previous and previous.epochs == frame.epochs else None
    for output in bundle.video_frames:
        unit, sent = output.unit, sent_units.get(get_unit_key(output.unit))
        if bool(unit.flags & DECODE_ONLY) == (output is frame) or output.epochs != frame.epochs or (
                output is not frame
                and (sent is None or (sent.unit.payload == unit.payload) != is_raw)):
            yield Violation("wrong_decode_only", f"{unit[:4]}")
        if not unit.flags & KEYFRAME and (
                reference is None or get_unit_key(reference) != (VIDEO, unit.sequence - 1, unit.duration_us)):
            yield Violation("undecodable_frame", f"{unit[:4]} {output.epochs}")
        reference = unit
