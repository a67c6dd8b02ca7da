"""Shows that each check can fail: a valid record is altered in one respect, which must be reported."""

import re
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

from checker import Checker
from clients import make_unit
from protocol import (AUDIO, DECODE_ONLY, FALLBACK, FALLBACK_EPOCH, LANGUAGES, SUSPENDED, VIDEO, Bundle,
                      ChannelDescription, Cursor, EndOfStream, Epoch, Error, ErrorCode, LostRange, OutputUnit,
                      Progress, PublishRequest, Rejection, Unit, UnitsLost, WatchAccepted, WatchRequest,
                      compute_crc32c)
from record import Client, ClusterEvent, Event, Interval, ParameterChange, Record, TimedFault

CHANNEL = "demo"
INCARNATION = 7
BUNDLE_COUNT = 9
FIRST_BUNDLE_EVENT = 2
FALLBACK_INDEX = 6
CUT_INDEX = 4
BOTH_KEYS = '{"a": 2, "b": 3}'
EPOCH = (2, 5)
SOURCE_UNITS = [[make_unit(CHANNEL, 0, source, index)._replace(timestamp_us=index * 33_333)
                 for index in range(BUNDLE_COUNT)] for source in (VIDEO, AUDIO)]


def process_unit(unit: Unit, track: str, epoch: Epoch = EPOCH) -> OutputUnit:
    prefix = f"{track}{epoch}".encode()
    payload = prefix + unit.payload[len(prefix):]
    return OutputUnit(unit._replace(payload=payload, checksum=compute_crc32c(payload)),
                      (epoch,) * (1 + unit.source), 0)


def make_bundle(index: int, language: str) -> Bundle:
    frames, packet = SOURCE_UNITS[VIDEO], SOURCE_UNITS[AUDIO][index]
    video = [process_unit(frames[index], "video")]
    if index >= FALLBACK_INDEX:
        references = frames[:index] if index == FALLBACK_INDEX else []
        video = [OutputUnit(unit._replace(flags=unit.flags | flags), (FALLBACK_EPOCH,), 2)
                 for units, flags in ((references, DECODE_ONLY), ([frames[index]], FALLBACK))
                 for unit in units]
    return Bundle(index, (process_unit(packet, language),), (process_unit(packet, "captions"),), tuple(video))


def make_client(name: str, messages: list[Any]) -> Client:
    return Client(name, CHANNEL, [Event(0.1 * index, message) for index, message in enumerate(messages)])


def make_record() -> Record:
    """Viewers 0 to 3 read the four outputs in full; viewer 4 follows the first language live."""
    end = (BUNDLE_COUNT, BUNDLE_COUNT)
    publisher = make_client("publisher", [
        PublishRequest(CHANNEL, 1), Progress(INCARNATION, (0, 0)), *SOURCE_UNITS[VIDEO], *SOURCE_UNITS[AUDIO],
        Progress(None, (4, 4)), EndOfStream(), Progress(None, end, is_ended=True)])
    start = Cursor(INCARNATION, 0)
    requests = [WatchRequest(CHANNEL, language, start, True) for language in LANGUAGES]
    viewers = []
    for request in [*requests, WatchRequest(CHANNEL, LANGUAGES[0])]:
        bundles = [make_bundle(index, request.language) for index in range(BUNDLE_COUNT)]
        viewers.append(make_client("viewer", [request, WatchAccepted(start), *bundles, EndOfStream()]))
    return Record([publisher], viewers, [TimedFault("fault", Interval(0.1, 1.5), VIDEO)])


def alter_message(client: Client, event_index: int, **fields: Any) -> None:
    message: Any = client.events[event_index].message
    client.events[event_index] = client.events[event_index]._replace(message=message._replace(**fields))


def alter_last_ack(record: Record, **fields: Any) -> None:
    alter_message(record.publishers[0], -1, **fields)


def alter_bundle(record: Record, index: int, **fields: Any) -> None:
    alter_message(record.viewers[1], FIRST_BUNDLE_EVENT + index, **fields)


def alter_packet(record: Record, index: int, **fields: Any) -> None:
    output = make_bundle(index, "fr").audio_packets[0]
    unit = output.unit._replace(**{name: fields.pop(name) for name in Unit._fields if name in fields})
    alter_bundle(record, index, audio_packets=(output._replace(unit=unit, **fields),))


def replace_payload(record: Record, index: int, payload: bytes) -> None:
    alter_packet(record, index, payload=payload, checksum=compute_crc32c(payload))


def remove_analysis(record: Record, index: int, fallback_reason: int) -> None:
    frame = process_unit(SOURCE_UNITS[VIDEO][index]._replace(flags=FALLBACK), "concealed")
    for viewer in record.viewers:
        alter_message(viewer, FIRST_BUNDLE_EVENT + index,
                      video_frames=(frame._replace(fallback_reason=fallback_reason),))


def reject_packet(record: Record, sequence: int, reason: int = 1) -> None:
    alter_last_ack(record, rejections=(Rejection(AUDIO, reason, sequence, sequence + 1),))


def lose_packet(record: Record, data_loss_interval: Interval, is_announced: bool = True) -> Record:
    """The packet was captured at 0.367 s."""
    alter_bundle(record, 5, audio_packets=(), captions=())
    if is_announced:
        record.viewers[1].events.insert(7, Event(0.7, UnitsLost((LostRange(AUDIO, 5 * 33_333, 6 * 33_333),))))
    record.data_loss_intervals.append(data_loss_interval)
    return record


def report_loss(record: Record) -> None:
    record.viewers[0].events[-1] = Event(1.1, Error(ErrorCode.CURSOR_EXPIRED, "the rest is lost"))
    record.data_loss_intervals.append(Interval(0.35, 0.38))


def extend_fault(record: Record, end: float, has_spare_processor: bool) -> None:
    record.timed_faults[0] = TimedFault("fault", Interval(0.1, end), VIDEO, has_spare_processor)


def add_refusal(record: Record, retry_after_us: int) -> Record:
    record.publishers.append(make_client("extra", [
        PublishRequest("extra", 2), Error(ErrorCode.CAPACITY_EXHAUSTED, "tracks", retry_after_us)]))
    record.publishers[-1].may_be_refused = True
    return record


def add_publisher(record: Record, channel: str, incarnation: int) -> None:
    events = list(record.publishers[0].events)
    record.publishers.append(Client("second", channel, events))
    alter_message(record.publishers[-1], 1, incarnation=incarnation)


def delay_bundles(record: Record) -> None:
    """The live viewer gets a bundle every 0.4 s, so it falls behind without a long gap."""
    record.viewers[4].events = [Event(4 * time, message) for time, message in record.viewers[4].events]
    record.continuous_intervals.append(Interval(0.1, 4.1))


def add_browser_viewer(record: Record) -> Client:
    messages = [event.message for event in record.viewers[4].events]
    messages.insert(FIRST_BUNDLE_EVENT,
                    ChannelDescription(LANGUAGES[0], "en", tuple((each, 0) for each in LANGUAGES), ()))
    record.viewers.append(make_client("browser", messages))
    record.viewers[-1].is_browser = True
    return record.viewers[-1]


def cut_log(record: Record, next_index: int = CUT_INDEX, generation: int = INCARNATION + 1) -> Client:
    """The live viewer leaves at CUT_INDEX, and is spliced into `generation` at `next_index`."""
    client = record.viewers[4]
    bundles = [make_bundle(index, LANGUAGES[0]) for index in range(BUNDLE_COUNT)]
    references = tuple(frame._replace(unit=frame.unit._replace(flags=frame.unit.flags | DECODE_ONLY))
                       for bundle in bundles[:next_index] for frame in bundle.video_frames)
    first = bundles[next_index]._replace(video_frames=references + bundles[next_index].video_frames)
    messages: list[Any] = [WatchAccepted(Cursor(generation, next_index)), first, *bundles[next_index + 1:]]
    client.events[FIRST_BUNDLE_EVENT + CUT_INDEX:-1] = [
        Event(0.6 + 0.1 * index, message) for index, message in enumerate(messages)]
    return client


def move_to_next_broadcast(record: Record) -> None:
    cut_log(record)
    add_publisher(record, CHANNEL, INCARNATION + 1)


def add_events(record: Record, names: str = "started ended") -> list[ClusterEvent]:
    record.followed_events = [{"id": str(index), "type": f"channel.{name}", "channel": CHANNEL,
                               "incarnation": INCARNATION} for index, name in enumerate(names.split())]
    record.final_events = list(record.followed_events)
    return record.final_events


def add_changes(record: Record, first_reply: str, second_reply: str, start: float = 5,
                configured_keys: str = '"delay_us": 1, ') -> None:
    """Sets a=2, and then b=3."""
    record.parameter_changes = [
        ParameterChange(CHANNEL, "denoise", key, value, Interval(start, start + 0.1), "{" in reply,
                        reply.replace("{", "{" + configured_keys))
        for key, value, reply in (("a", 2, first_reply), ("b", 3, second_reply))]


ALTERATIONS: list[tuple[str, Callable[[Record], object]]] = [
    ("skew", lambda record: alter_packet(record, 8, timestamp_us=8 * 33_333 + 40_001)),
    ("timestamp_regression", lambda record: alter_packet(record, 3, timestamp_us=2 * 33_333)),
    ("wrong_timestamp", lambda record: alter_packet(record, 3, timestamp_us=3 * 33_333 + 1)),
    ("stale_epoch", lambda record: alter_packet(record, 3, epochs=(EPOCH, (1, 9)))),
    ("stale_epoch", lambda record: alter_packet(record, 3, epochs=((2, 4), EPOCH))),
    ("wrong_result", lambda record: replace_payload(
        record, 8, process_unit(SOURCE_UNITS[AUDIO][8], "fr", (2, 4)).unit.payload)),
    ("wrong_result", lambda record: replace_payload(
        record, 3, process_unit(SOURCE_UNITS[AUDIO][3], "es").unit.payload)),
    ("wrong_track", lambda record: alter_packet(record, 3, epochs=(EPOCH,))),
    ("wrong_checksum", lambda record: alter_packet(record, 3, checksum=0)),
    ("wrong_payload", lambda record: replace_payload(record, 3, b"short")),
    ("wrong_payload", lambda record: alter_packet(
        record, 3, flags=FALLBACK, epochs=(FALLBACK_EPOCH,) * 2, fallback_reason=1)),
    ("unmarked_fallback", lambda record: replace_payload(record, 3, SOURCE_UNITS[AUDIO][3].payload)),
    ("wrong_fallback_mark", lambda record: alter_packet(record, 3, epochs=(FALLBACK_EPOCH, EPOCH))),
    ("wrong_fallback_mark", lambda record: alter_packet(record, 3, flags=FALLBACK, fallback_reason=1)),
    ("wrong_fallback_mark", lambda record: remove_analysis(record, 3, fallback_reason=0)),
    ("missing_unit", lambda record: alter_bundle(record, 3, audio_packets=())),
    ("duplicate_unit", lambda record: alter_packet(record, 3, sequence=2)),
    ("unexpected_unit", lambda record: alter_packet(record, 3, sequence=99)),
    ("unexpected_unit", lambda record: reject_packet(record, 5)),
    ("unjustified_rejection", lambda record: reject_packet(record, 5)),
    ("revoked_acknowledgement", lambda record: reject_packet(record, 1)),
    ("revoked_acknowledgement", lambda record: alter_last_ack(record, next_sequences=(3, 9))),
    ("invalid_acknowledgement", lambda record: alter_last_ack(record, next_sequences=(10, 9))),
    ("invalid_acknowledgement", lambda record: alter_message(record.publishers[0], 4, checksum=0)),
    ("unsettled_unit", lambda record: alter_last_ack(record, next_sequences=(8, 9))),
    ("changed_offset", lambda record: alter_last_ack(record, timestamp_offset_us=1)),
    ("wrong_incarnation", lambda record: alter_message(record.publishers[0], 0, resumed_incarnation=6)),
    ("wrong_caption", lambda record: alter_bundle(record, 3, captions=make_bundle(2, "fr").captions)),
    ("wrong_caption", lambda record: alter_bundle(record, 8, audio_packets=())),
    ("undecodable_frame", lambda record: alter_bundle(
        record, FALLBACK_INDEX, video_frames=make_bundle(FALLBACK_INDEX, "fr").video_frames[1:])),
    ("undecodable_frame", lambda record: alter_bundle(
        record, 3, video_frames=(process_unit(SOURCE_UNITS[VIDEO][3], "video", (3, 1)),))),
    ("wrong_decode_only", lambda record: alter_bundle(
        record, 3, video_frames=make_bundle(2, "fr").video_frames + make_bundle(3, "fr").video_frames)),
    ("divergent_video", lambda record: alter_bundle(record, 8, video_frames=())),
    ("divergent_bundle", lambda record: alter_message(record.viewers[4], 5, captions=())),
    ("divergent_end", lambda record: record.viewers[4].events.pop(-2)),
    ("early_end", lambda record: alter_message(record.publishers[0], 1, incarnation=INCARNATION + 1)),
    ("wrong_cursor", lambda record: record.viewers[4].events.pop(5)),
    ("wrong_cursor", lambda record: record.viewers[4].events.insert(5, record.viewers[4].events[1])),
    ("incomplete_output", lambda record: record.viewers.pop(2)),
    ("unexpected_end", lambda record: record.viewers[4].events.pop()),
    ("unexpected_end", lambda record: record.publishers[0].events.pop(-2)),
    ("unexpected_end", lambda record: setattr(record.publishers[0], "expected_error", ErrorCode.REPLACED)),
    ("unexpected_end", lambda record: add_refusal(record, 0)),
    ("excess_admission", lambda record: add_publisher(record, "second", INCARNATION + 1)),
    ("late_resume", lambda record: extend_fault(record, 2.75, True)),
    ("late_resume", lambda record: extend_fault(record, 3.05, False)),
    ("stall", lambda record: record.continuous_intervals.append(Interval(0.1, 3.05))),
    ("stall", delay_bundles),
    ("bystander_fallback", lambda record: record.timed_faults.append(TimedFault("f", Interval(0, 1), AUDIO))),
    ("divergent_bundle", lambda record: alter_message(add_browser_viewer(record), 5, captions=())),
    ("wrong_cursor", lambda record: add_browser_viewer(record).events.pop(5)),
    ("needless_loss", lambda record: lose_packet(record, Interval(0.3, 0.35))),
    ("missing_unit", lambda record: lose_packet(record, Interval(0.35, 0.38), is_announced=False)),
    ("unexpected_end", report_loss),
    ("unjustified_suspension", lambda record: reject_packet(record, 5, SUSPENDED)),
    ("unexpected_unit", lambda record: reject_packet(record, 5, SUSPENDED)),
    ("missing_unit", lambda record: cut_log(record, CUT_INDEX + 1)),
    ("duplicate_unit", lambda record: cut_log(record, CUT_INDEX - 1)),
    ("undecodable_frame", lambda record: alter_message(
        cut_log(record), 7, video_frames=(process_unit(SOURCE_UNITS[VIDEO][CUT_INDEX], "video", (3, 1)),))),
    ("stale_epoch", lambda record: alter_message(
        cut_log(record), 8, audio_packets=(process_unit(SOURCE_UNITS[AUDIO][5], "es", (2, 4)),))),
    ("wrong_cursor", lambda record: cut_log(record, generation=INCARNATION - 1)),
    ("wrong_cursor", move_to_next_broadcast),
    ("wrong_event", lambda record: (cut_log(record), add_events(record))),
    ("lost_event", lambda record: add_events(record, "started recovered ended").pop(1)),
    ("wrong_event", lambda record: add_events(record).reverse()),
    ("wrong_event", lambda record: add_events(record, "ended")),
    ("wrong_event", lambda record: add_events(record, "started")),
    ("wrong_event", lambda record: add_events(record, "started started ended")),
    ("wrong_event", lambda record: add_events(record, "started ended ended")),
    ("wrong_event", lambda record: add_events(add_refusal(record, 1_000_000))),
    ("wrong_parameters", lambda record: add_changes(record, '{"a": 2}', '{"b": 3}')),
    ("wrong_parameters", lambda record: add_changes(record, '{"a": 1}', '{"a": 2, "b": 3}')),
    ("wrong_parameters", lambda record: add_changes(record, "the parameters are unchanged", BOTH_KEYS)),
    ("wrong_parameters", lambda record: add_changes(record, '{"a": 2}', BOTH_KEYS, configured_keys="")),
    ("stale_parameters", lambda record: add_changes(record, '{"a": 2}', BOTH_KEYS, start=1)),
]


def find_violation_kinds(record: Record) -> set[str]:
    return {violation.kind for violation in Checker(record, channel_capacity=1).find_violations()}


class CheckerTest(unittest.TestCase):
    def test_accepts_valid_record(self) -> None:
        record = make_record()
        add_refusal(record, 1_000_000)
        extend_fault(record, 2.95, False)
        record.continuous_intervals.append(Interval(0.1, 2.95))
        self.assertEqual(find_violation_kinds(record), set())

    def test_accepts_browser_viewer_and_events(self) -> None:
        record = make_record()
        add_browser_viewer(record)
        add_events(record)
        self.assertEqual(find_violation_kinds(record), set())

    def test_accepts_splice_after_takeover(self) -> None:
        record = make_record()
        cut_log(record)
        add_events(record, "started taken_over continued ended")
        self.assertEqual(find_violation_kinds(record), set())

    def test_accepts_announced_loss_of_two_lost_disks(self) -> None:
        self.assertEqual(find_violation_kinds(lose_packet(make_record(), Interval(0.35, 0.38))), set())

    def test_accepts_either_outcome_of_unanswered_change(self) -> None:
        for replies in (('{"a": 2}', BOTH_KEYS), ("timeout", BOTH_KEYS), ("timeout", '{"a": 1, "b": 3}')):
            record = make_record()
            add_changes(record, *replies)
            self.assertEqual(find_violation_kinds(record), set())

    def test_accepts_frame_without_analysis(self) -> None:
        record = make_record()
        remove_analysis(record, 3, fallback_reason=1)
        self.assertEqual(find_violation_kinds(record), set())

    def test_excludes_client_stalls_from_resume_time(self) -> None:
        record = make_record()
        extend_fault(record, 3.5, False)
        record.client_stalls.append(Interval(2.0, 2.4))
        self.assertEqual(find_violation_kinds(record), {"late_resume"})
        record.client_stalls.append(Interval(2.5, 2.7))
        self.assertEqual(find_violation_kinds(record), set())

    def test_reports_each_alteration(self) -> None:
        for index, (expected_kind, alter_record) in enumerate(ALTERATIONS):
            with self.subTest(index=index, expected_kind=expected_kind):
                record = make_record()
                alter_record(record)
                self.assertIn(expected_kind, find_violation_kinds(record))

    def test_every_kind_has_an_alteration(self) -> None:
        source = "".join(Path(__file__).with_name(name).read_text() for name in (
            "checker.py", "check_publishers.py", "check_stalls.py", "check_admin.py"))
        self.assertEqual({"unjustified_suspension", *re.findall(r'Violation\("(\w+)"', source)},
                         {kind for kind, _ in ALTERATIONS})


if __name__ == "__main__":
    unittest.main()
