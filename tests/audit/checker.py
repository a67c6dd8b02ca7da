"""Checks a record against the promises that README.md lists."""

from collections import Counter
from collections.abc import Hashable, Iterator
from itertools import pairwise, product

import media_decoder
from check_admin import check_events, check_parameter_changes
from check_browser import check_descriptions, check_fragments
from check_hls import HlsHistory
from check_media import check_media_output, list_units
from check_publishers import (ACKNOWLEDGED, SourceHistory, SourceUnit, UnitKey, Violation, check_last_message,
                              get_unit_key)
from check_salvage import (find_data_loss_times, find_salvaged_incarnations, is_loss_reported,
                           is_salvage_justified)
from check_shortages import ShortageChecker, find_shortage_end_time
from check_stalls import MAX_RESUME_S, check_stalls, list_capture_times
from fallback_marks import has_consistent_marks, is_fallback, lacks_analysis
from protocol import (AUDIO, DECODE_ONLY, FALLBACK_EPOCH, FIRST_LIVE_SALVAGE_BUNDLE, FIRST_SALVAGE_BUNDLE,
                      KEYFRAME, LANGUAGES, MAX_SKEW_US, SALVAGE_REASON, VIDEO, Bundle, Cursor, EndOfStream,
                      Epoch, OutputUnit, Progress, SalvageAvailable, Unit, WatchAccepted, WatchRequest,
                      compute_crc32c)
from quorum_loss import find_lost_incarnation
from record import Client, EncoderSession, Event, Interval, Record, TimedFault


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
        # For each (channel, incarnation, language), the first version seen of each bundle.
        self.outputs: dict[tuple[str, int, str], dict[int, Bundle]] = {}
        # Likewise for the salvage, and for browser viewers of real channels.
        self.salvages: dict[tuple[str, int, str], dict[int, Bundle]] = {}
        self.fragment_outputs: dict[tuple[str, int, str], dict[int, Bundle]] = {}
        self.live_salvages: dict[tuple[str, int, str], dict[int, Bundle]] = {}
        self.fragment_salvages: dict[tuple[str, int, str], dict[int, Bundle]] = {}
        self.salvaged_incarnations = find_salvaged_incarnations(record)
        self.data_loss_times: dict[tuple[str, int], float] = {}
        self.announced_salvages: set[tuple[str, int, str]] = set()
        self.end_indexes: dict[tuple[str, int, str], int] = {}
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
        self.data_loss_times = find_data_loss_times(self.record, self.history)
        for client in self.record.publishers + self.record.viewers:
            if find_shortage_end_time(client) is None and not any(
                    is_loss_reported(self.data_loss_times, client.channel, event)
                    for event in client.events[-1:]):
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
        incarnations = {*self.history.units, *(key[:2] for key in self.outputs)}
        for key in sorted((*key, language) for key in incarnations
                          for language in self.record.get_languages(key[0])):
            add_violations(key, self.check_bundles(*key))
            is_real = key[0] in self.record.real_channels
            add_violations(key, self.check_real_output(*key) if is_real else self.check_output(*key))
        add_violations("admission", self.check_admission())
        add_violations("events", check_events(self.record, self.history))
        add_violations("channel set", check_parameter_changes(self.record))
        return violations

    def check_viewer(self, client: Client) -> Iterator[Violation]:
        """Checks cursors, timestamp order and agreement with other viewers, across reconnects."""
        request = client.get_request()
        if not isinstance(request, WatchRequest):
            return
        cursor = request.cursor
        last_timestamps_us: dict[int, int] = {}
        has_fragments = client.is_browser and client.channel in self.record.real_channels
        # A hedge can start inside a live salvage, and then continues with the successor's output.
        is_salvage = request.is_pinned and cursor is not None and cursor.next_bundle >= FIRST_SALVAGE_BUNDLE
        outputs = self.salvages if is_salvage else self.fragment_outputs if has_fragments else self.outputs
        live_salvages = self.fragment_salvages if has_fragments else self.live_salvages
        if client.is_browser:
            yield from check_descriptions(client, request.language, self.record.get_languages(client.channel))
        for time, message in client.events:
            if is_loss_reported(self.data_loss_times, client.channel, Event(time, message)):
                message = EndOfStream()
            if isinstance(message, WatchAccepted):
                if cursor and message.cursor != cursor and (
                        request.is_pinned or message.cursor.incarnation <= cursor.incarnation):
                    yield Violation("wrong_cursor", f"accepted={message.cursor} expected={cursor}")
                cursor = message.cursor
            if cursor is None or not isinstance(message, (Bundle, EndOfStream, SalvageAvailable)):
                continue
            incarnation = self.salvaged_incarnations.get(cursor.incarnation, cursor.incarnation)
            key = (client.channel, incarnation, request.language)
            is_live_salvage = cursor.next_bundle >= FIRST_LIVE_SALVAGE_BUNDLE
            if isinstance(message, SalvageAvailable):
                self.announced_salvages.add(key)
                if not is_salvage_justified(self.record, incarnation, time):
                    yield Violation("unjustified_salvage", f"{cursor} {time=:.3f}")
                continue
            if isinstance(message, EndOfStream):
                if is_salvage:
                    continue
                other_end = self.end_indexes.get(key, cursor.next_bundle)
                if not is_live_salvage:
                    self.end_indexes[key] = min(other_end, cursor.next_bundle)
                # A lost leader may have released bundles that the last copy does not know to be committed.
                if other_end != cursor.next_bundle and key not in self.announced_salvages:
                    yield Violation("divergent_end", f"{cursor} {other_end=}")
                # For a real channel, the encoder's frame count shows an early end.
                if not (request.is_pinned or client.channel in self.record.real_channels
                        or incarnation in self.history.ended_incarnations):
                    yield Violation("early_end", f"{cursor} is in no incarnation that its publisher ended")
                continue
            self.counts["browser_bundles" if client.is_browser else "native_bundles"] += 1
            if message.bundle_index != cursor.next_bundle:
                yield Violation("wrong_cursor", f"bundle_index={message.bundle_index} expected={cursor}")
            known_bundles = (live_salvages if is_live_salvage else outputs).setdefault(key, {})
            if known_bundles.setdefault(message.bundle_index, message) != message:
                yield Violation("divergent_bundle", f"{cursor} differs from another viewer's")
            for unit, _, _ in list_shown_units(message):
                previous_us = last_timestamps_us.get(unit.source)
                if previous_us is not None and unit.timestamp_us <= previous_us:
                    yield Violation("timestamp_regression", f"{cursor} {unit[:4]} {previous_us=}")
                last_timestamps_us[unit.source] = unit.timestamp_us
            cursor = Cursor(cursor.incarnation, message.bundle_index + 1)

    def check_bundles(self, channel: str, incarnation: int, language: str) -> Iterator[Violation]:
        """The checks that need no knowledge of the source."""
        key = (channel, incarnation, language)
        bundles = self.outputs.get(key, {})
        end_index = self.end_indexes.get(key)
        if end_index is None or list(range(end_index)) != sorted(bundles)[
                :end_index if key in self.announced_salvages else None]:
            yield Violation("incomplete_output", f"{len(bundles)=} {end_index=}")
        reference_bundles = self.outputs.get((channel, incarnation, LANGUAGES[0]), {})
        last_epochs: dict[tuple[str, int], Epoch] = {}
        has_subtitles = channel in self.record.real_channels
        stage_counts = {"video": 1, language: 2, "captions": 3 if has_subtitles else 2}
        for index, bundle in sorted(bundles.items()):
            found: list[Violation] = []
            if reference_bundles.get(index, bundle).video_frames != bundle.video_frames:
                found.append(Violation("divergent_video", f"differs from language={LANGUAGES[0]}"))
            found += check_skew(bundle)
            for track, output in list_track_units(bundle, language):
                found += check_epochs(track, output, stage_counts[track], last_epochs)
            yield from (Violation(kind, f"bundle {index}: {evidence}") for kind, evidence in found)

    def check_real_output(self, channel: str, incarnation: int, language: str) -> Iterator[Violation]:
        output = self.outputs.get((channel, incarnation, language), {})
        bundles = [output[index] for index in sorted(output)]
        frames, packets = list_units(bundles, VIDEO), list_units(bundles, AUDIO)
        content = media_decoder.decode_units(
            [unit for bundle in bundles for unit, _, _ in bundle.video_frames if unit.payload], packets)
        incarnations = [key[1] for key in self.outputs if key[0] == channel]
        sessions = [session for session in self.record.encoder_sessions if session.channel == channel]
        lost = find_lost_incarnation(self.record, channel, incarnation)
        yield from check_media_output(language, bundles, content, sessions or [EncoderSession(channel, None)],
                                      incarnation == min(incarnations), incarnation == max(incarnations))
        for client in self.record.viewers:
            request = client.get_request()
            if client.is_browser and request and request[:2] == (channel, language):
                yield from check_fragments(client, incarnation, output, content)
        root = f"/live/{channel}/{incarnation}/"
        yield from self.hls.check_audio(f"{root}audio-{language}/", frames, lost)
        if language == LANGUAGES[0]:
            yield from self.hls.check_video(f"{root}video/", bundles, content, lost)
        self.counts.update(real_units=len(frames) + len(packets), beeps=len(content.beep_times),
                           withheld_frames=len(frames) - len(content.pictures),
                           real_reference_frames=sum(bool(unit.payload) for bundle in bundles
                                                     for unit, _, _ in bundle.video_frames[:-1]))

    def check_output(self, channel: str, incarnation: int, language: str) -> Iterator[Violation]:
        key = (channel, incarnation, language)
        bundles = self.outputs.get(key, {})
        sent_units = self.history.units.get((channel, incarnation), {})
        occurrences: Counter[UnitKey] = Counter()
        caption_occurrences: Counter[UnitKey] = Counter()
        previous_frame: OutputUnit | None = None
        for index, bundle in sorted(bundles.items()):
            found: list[Violation] = []
            for frame in bundle.video_frames[-1:]:
                found += check_frame(bundle, previous_frame, sent_units)
                previous_frame = frame
                self.counts["duplicate_takeovers"] += len(bundle.video_frames) > 1 and not is_fallback(frame)
            occurrences.update(get_unit_key(output.unit) for output in list_shown_units(bundle))
            for caption in bundle.captions:
                # A caption has the key of its audio unit, and does not precede it.
                caption_key = get_unit_key(caption.unit)
                caption_occurrences[caption_key] += 1
                if not occurrences[caption_key] or caption_occurrences[caption_key] > 1:
                    found.append(Violation("wrong_caption", f"{caption.unit[:6]} is repeated or lacks audio"))
            for track, output in list_track_units(bundle, language):
                found += self.check_unit(track, channel, output, sent_units.get(get_unit_key(output.unit)))
            yield from (Violation(kind, f"bundle {index}: {evidence}") for kind, evidence in found)
        for bundle in [*self.salvages.get(key, {}).values(), *self.live_salvages.get(key, {}).values()]:
            yield from self.check_salvage_bundle(channel, language, bundle, sent_units)
        if key in self.announced_salvages:
            occurrences = self.count_units_with_salvage(key)
        lost_keys = self.list_lost_units(channel)
        for unit_key, sent in sent_units.items():
            self.counts["acknowledged_unit_checks"] += sent.outcome == ACKNOWLEDGED
            if sent.outcome == ACKNOWLEDGED and not occurrences[unit_key] and unit_key not in lost_keys:
                yield Violation("missing_unit", f"{sent.unit[:6]}")
            if occurrences[unit_key] > 1:
                yield Violation("duplicate_unit", f"{sent.unit[:6]} count={occurrences[unit_key]}")

    def list_lost_units(self, channel: str) -> set[UnitKey]:
        return {key for start, end in self.record.data_loss_intervals
                for key, time in list_capture_times(self.record, channel).items() if start <= time <= end}

    def count_units_with_salvage(self, key: tuple[str, int, str]) -> Counter[UnitKey]:
        """For the viewer whose output ended first. It skips the timestamps of the salvage that it has."""
        units = [unit for _, bundle in sorted(self.outputs.get(key, {}).items())[:self.end_indexes.get(key)]
                 for unit, _, _ in list_shown_units(bundle)]
        ends_us = {unit.source: unit.timestamp_us for unit in units}
        salvaged = [unit for bundle in self.salvages.get(key, {}).values()
                    for unit, _, _ in list_shown_units(bundle)
                    if unit.timestamp_us > ends_us.get(unit.source, float("-inf"))]
        self.counts["salvaged_units"] += len(salvaged)
        return Counter(map(get_unit_key, units + salvaged))

    def check_salvage_bundle(self, channel: str, language: str, bundle: Bundle,
                             sent_units: dict[UnitKey, SourceUnit]) -> Iterator[Violation]:
        yield from check_skew(bundle)
        for track, output in list_track_units(bundle, language):
            yield from self.check_unit(track, channel, output, sent_units.get(get_unit_key(output.unit)))
            if output.fallback_reason != SALVAGE_REASON or set(output.epochs) != {FALLBACK_EPOCH}:
                yield Violation("wrong_fallback_mark", f"salvage {track} {output.unit[:4]} {output[1:]}")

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
