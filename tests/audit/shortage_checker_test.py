"""Shows that each check of a shortage accepts a valid record, and reports its own violation."""

import re
import unittest
from pathlib import Path
from typing import Any

from check_publishers import SourceHistory
from check_shortages import ShortageChecker
from check_stalls import check_stalls
from clients import make_unit
from protocol import (SUSPENDED, VIDEO, Bundle, ChannelSuspension, Cursor, EndOfStream, Error, ErrorCode,
                      OutputUnit, Progress, PublishRequest, Rejection, WatchAccepted, WatchRequest)
from record import Client, Event, Interval, Record, Shortage

FRAME_RATE = 30
DURATION_S = 40
SHORTAGE = Shortage(Interval(5, 20), capacity_share=0.5, may_suspend=True)
END_EVENT = {"type": "channel.ended", "channel": "low", "reason": "capacity_exhausted"}


def add_channel(record: Record, channel: str, suspension: tuple[int, int] = (0, 0), is_ended: bool = False,
                notice: tuple[float, float] | None = None) -> None:
    """The times are in seconds. By default the viewer has a notice exactly during `suspension`."""
    first_sequence, end_sequence = (FRAME_RATE * time for time in suspension)
    units = [make_unit(channel, 0, VIDEO, sequence)
             for sequence in range(end_sequence if is_ended else FRAME_RATE * DURATION_S)]
    end_time = len(units) / FRAME_RATE
    rejection = Rejection(VIDEO, SUSPENDED, first_sequence, end_sequence)
    record.publishers.append(Client(channel, channel, [
        Event(0, PublishRequest(channel, 1)), Event(0, Progress(1, (0, 0))),
        *(Event(unit.timestamp_us / 1e6, unit) for unit in units),
        Event(end_time, Progress(None, (len(units), 0), (rejection,))),
        Event(end_time, Error(ErrorCode.CAPACITY_EXHAUSTED, "disk") if is_ended else EndOfStream())]))
    notice_start, notice_end = notice or (suspension[0], suspension[1] + is_ended)
    events = [Event(0, WatchRequest(channel, "es")), Event(0, WatchAccepted(Cursor(1, 0))),
              Event(notice_start, ChannelSuspension("disk")), Event(notice_end, ChannelSuspension("")),
              *(Event(unit.timestamp_us / 1e6, Bundle(0, (), (), (OutputUnit(unit, (), 0),)))
                for unit in units if not first_sequence <= unit.sequence < end_sequence)]
    events = sorted((event for event in events if event.time <= end_time), key=lambda event: event.time)
    record.viewers.append(Client(channel, channel, [*events, Event(end_time, EndOfStream())]))


def make_record(suspension: tuple[int, int] = (7, 14), high_suspension: tuple[int, int] = (0, 0),
                shortage: Shortage = SHORTAGE, end_event: dict[str, str] = END_EVENT,
                **low_options: Any) -> Record:
    record = Record(shortages=[shortage], channel_order=["high", "low"], final_events=[end_event])
    add_channel(record, "high", high_suspension)
    add_channel(record, "low", suspension, **low_options)
    return record


def find_violation_kinds(record: Record) -> set[str]:
    history = SourceHistory()
    for client in record.publishers:
        assert not list(history.add_publisher(client))
    return {violation.kind for violation in ShortageChecker(record, history).find_violations()}


CASES: list[tuple[str | None, Record]] = [
    (None, make_record()),
    (None, make_record((4, 25), (9, 13))),
    (None, make_record((7, 17), is_ended=True)),
    ("unjustified_suspension", make_record((2, 9))),
    ("unjustified_suspension", make_record((23, 24))),
    ("unjustified_suspension", make_record(shortage=SHORTAGE._replace(may_suspend=False))),
    ("late_resumption", make_record((18, 27))),
    ("unjustified_end", make_record((7, 16), is_ended=True)),
    ("unjustified_end", make_record((13, 23), is_ended=True)),
    ("missing_reason", make_record((7, 17), is_ended=True, notice=(7, 16.9))),
    ("missing_reason", make_record((7, 17), is_ended=True, end_event={**END_EVENT, "reason": ""})),
    ("missing_notice", make_record(notice=(0, 0))),
    ("missing_notice", make_record(notice=(11, 14))),
    ("stale_notice", make_record(notice=(7, 18))),
    ("wrong_order", make_record((0, 0), (7, 11))),
    ("wrong_order", make_record((7, 10), (7, 14))),
    ("excess_suspension", make_record((5, 16), (5, 14))),
]


class ShortageCheckerTest(unittest.TestCase):
    def test_reports_exactly_the_expected_violation(self) -> None:
        for index, (expected_kind, record) in enumerate(CASES):
            with self.subTest(index=index):
                self.assertEqual(find_violation_kinds(record), {expected_kind} - {None})

    def test_every_kind_has_a_case(self) -> None:
        source = Path(__file__).with_name("check_shortages.py").read_text()
        self.assertEqual({None, *re.findall(r'Violation\("(\w+)"', source)}, {kind for kind, _ in CASES})

    def test_only_a_suspension_excuses_a_gap(self) -> None:
        record = make_record()
        for suspension, has_stall in ((Interval(7, 14), False), (Interval(7, 9), True),
                                      (Interval(20, 27), True)):
            violations = check_stalls(record, record.viewers[1], Interval(0, DURATION_S), [suspension], {})
            self.assertEqual(any("video gap" in evidence for _, evidence in violations), has_stall)


if __name__ == "__main__":
    unittest.main()
