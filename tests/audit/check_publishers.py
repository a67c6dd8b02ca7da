"""Derives each source unit's outcome from the publishers' messages, and checks those messages."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from protocol import (AUDIO, KEYFRAME, MISSING_KEYFRAME, SUSPENDED, VIDEO, EndOfStream, Error, ErrorCode,
                      Progress, PublishRequest, Rejection, Unit, compute_crc32c)
from record import Client

ACKNOWLEDGED = 0
# source, sequence and duration_us, which differs between the sessions of a channel
UnitKey = tuple[int, int, int]


class Violation(NamedTuple):
    kind: str
    evidence: str


@dataclass
class SourceUnit:
    unit: Unit
    # ACKNOWLEDGED, the reason of a rejection, or None if it is unknown
    outcome: int | None = None
    timestamp_offset_us: int = 0
    is_valid: bool = True


@dataclass
class Session:
    """One publisher session within one incarnation."""

    first_sequences: tuple[int, ...]
    next_sequences: list[int]
    units: dict[tuple[int, int], SourceUnit] = field(default_factory=dict)
    timestamp_offset_us: int | None = None

    def add_unit(self, unit: Unit) -> None:
        previous = self.units.get((unit.source, unit.sequence - 1))
        is_valid = unit.source in (VIDEO, AUDIO) and unit.checksum == compute_crc32c(unit.payload) and (
            previous.unit.timestamp_us < unit.timestamp_us if previous
            else unit.sequence == self.first_sequences[unit.source])
        # The ingest reads nothing after an invalid unit.
        is_valid = is_valid and (not self.units or next(reversed(self.units.values())).is_valid)
        self.units.setdefault((unit.source, unit.sequence), SourceUnit(unit, is_valid=is_valid))

    def settle_unit(self, source: int, sequence: int, outcome: int, offset_us: int) -> Iterator[Violation]:
        sent = self.units.get((source, sequence))
        if sent is None or not sent.is_valid:
            yield Violation("invalid_acknowledgement", f"{source=} {sequence=} is unsent or invalid")
            return
        sent.outcome, sent.timestamp_offset_us = outcome, offset_us
        if outcome == ACKNOWLEDGED:
            if self.timestamp_offset_us not in (None, offset_us):
                yield Violation("changed_offset", f"{offset_us=} previous={self.timestamp_offset_us}")
            self.timestamp_offset_us = offset_us
            return
        if outcome == SUSPENDED:
            return  # ShortageChecker decides whether it is justified.
        # The workload has no silent source and no jump, so only a missing reference justifies a rejection.
        previous = self.units.get((source, sequence - 1))
        if (outcome != MISSING_KEYFRAME or source != VIDEO or sent.unit.flags & KEYFRAME
                or (previous and previous.outcome == ACKNOWLEDGED)):
            yield Violation("unjustified_rejection", f"{source=} {sequence=} reason={outcome}")

    def apply_progress(self, progress: Progress, rejections: set[Rejection]) -> Iterator[Violation]:
        for source, _, first_sequence, end_sequence in progress.rejections:
            for sequence in range(first_sequence, end_sequence):
                sent = self.units.get((source, sequence))
                if sent and sent.outcome == ACKNOWLEDGED:
                    yield Violation("revoked_acknowledgement", f"{source=} {sequence=} is now rejected")
        for source, next_sequence in enumerate(progress.next_sequences):
            if next_sequence < self.next_sequences[source]:
                yield Violation("revoked_acknowledgement",
                                f"{source=} {next_sequence=} previous={self.next_sequences[source]}")
            for sequence in range(self.next_sequences[source], next_sequence):
                outcome = next((each.reason for each in rejections if each.source == source
                                and each.first_sequence <= sequence < each.end_sequence), ACKNOWLEDGED)
                yield from self.settle_unit(source, sequence, outcome, progress.timestamp_offset_us)
            self.next_sequences[source] = max(self.next_sequences[source], next_sequence)


def check_last_message(client: Client) -> Iterator[Violation]:
    message = client.events[-1].message if client.events else None
    if client.expected_error is not None:
        is_expected = (isinstance(message, Error) and message.code == client.expected_error
                       and bool(message.message))
    elif client.may_be_refused and isinstance(message, Error):
        is_expected = (message.code == ErrorCode.CAPACITY_EXHAUSTED and message.retry_after_us > 0
                       and bool(message.message)
                       and not any(isinstance(event.message, Progress) for event in client.events))
    elif isinstance(client.get_request(), PublishRequest):
        is_expected = (isinstance(message, Progress) and message.is_ended
                       and any(isinstance(event.message, EndOfStream) for event in client.events))
    else:
        is_expected = isinstance(message, EndOfStream)
    if not is_expected and not client.is_abandoned:
        yield Violation("unexpected_end", f"expected_error={client.expected_error} {message!r:.300}")


class SourceHistory:
    """The units that were sent to each (channel, incarnation)."""

    def __init__(self) -> None:
        self.units: defaultdict[tuple[str, int], dict[UnitKey, SourceUnit]] = defaultdict(dict)
        self.ended_incarnations: set[int] = set()

    def add_publisher(self, client: Client) -> Iterator[Violation]:
        sessions: dict[int, Session] = {}
        request, session = PublishRequest("", 0), Session((), [])
        rejections: set[Rejection] = set()
        for _, message in client.events:
            if isinstance(message, PublishRequest):
                request, rejections = message, set()
            elif isinstance(message, Unit):
                session.add_unit(message)
            elif isinstance(message, Progress):
                if message.incarnation is not None:
                    if request.resumed_incarnation not in (0, message.incarnation):
                        yield Violation("wrong_incarnation", f"{request} {message}")
                    session = sessions.setdefault(
                        message.incarnation, Session(request.first_sequences, list(request.first_sequences)))
                rejections.update(message.rejections)
                yield from session.apply_progress(message, rejections)
                if message.is_ended:
                    self.ended_incarnations.add(max(sessions))
                if message.is_ended and any(sent.outcome is None for sent in session.units.values()):
                    yield Violation("unsettled_unit", f"the stream ended with {message}")
        for incarnation, session in sessions.items():
            self.units[client.channel, incarnation].update(
                (get_unit_key(sent.unit), sent) for sent in session.units.values())


def get_unit_key(unit: Unit) -> UnitKey:
    return unit.source, unit.sequence, unit.duration_us
