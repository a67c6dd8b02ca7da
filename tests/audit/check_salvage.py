"""Decides whether the recorded faults justify a salvage.

A merger cannot tell whether its disk was rolled back. If it restarts while the disk of another holder is
erased, a majority may have committed entries that no disk holds now, so the log must not continue.
"""

from itertools import pairwise, permutations

from check_publishers import SourceHistory
from check_stalls import list_capture_times
from protocol import FIRST_LIVE_SALVAGE_BUNDLE, Error, ErrorCode, WatchAccepted
from record import Event, Outage, Record

# docs/guarantees.md: failures that are closer together count as simultaneous.
REPAIR_DURATION_S = 3


def is_holder(record: Record, incarnation: int, outage: Outage) -> bool:
    """Placements are sampled, so the last one before the outage counts, and those during it."""
    placements = [each for each in record.placements if each.incarnation == incarnation]
    earlier = [each for each in placements if each.time <= outage.start]
    later = [each for each in placements if outage.start < each.time <= outage.end]
    return any(outage.name in each.mergers for each in earlier[-1:] + later)


def is_salvage_justified(record: Record, incarnation: int, time: float) -> bool:
    outages = [each for each in record.outages
               if each.start < time and is_holder(record, incarnation, each)]
    return time >= record.double_disk_loss_time or any(
        erased.is_erased and other.name != erased.name
        and max(erased.start, other.start) <= min(erased.end, other.end) + REPAIR_DURATION_S
        for erased, other in permutations(outages, 2))


def find_salvaged_incarnations(record: Record) -> dict[int, int]:
    """Maps the incarnation of each live salvage to the one that its viewers have left."""
    incarnations: dict[int, int] = {}
    for client in record.viewers:
        cursors = [message.cursor for _, message in client.events if isinstance(message, WatchAccepted)]
        incarnations.update((later.incarnation, earlier.incarnation) for earlier, later in pairwise(cursors)
                            if earlier.next_bundle < FIRST_LIVE_SALVAGE_BUNDLE <= later.next_bundle)
    # The salvage of a shorter log continues under the next id.
    return {salvage + 1: lost for salvage, lost in incarnations.items() if salvage != lost} | incarnations


def find_data_loss_times(record: Record, history: SourceHistory) -> dict[tuple[str, int], float]:
    """Maps each (channel, incarnation) that may have lost both disks of a unit to the time of that loss."""
    times: dict[tuple[str, int], float] = {}
    for start, end in sorted(record.data_loss_intervals):
        for (channel, incarnation), units in history.units.items():
            capture_times = list_capture_times(record, channel)
            if any(start <= capture_times[key] <= end for key in units):
                times.setdefault((channel, incarnation), end)
    return times


def is_loss_reported(loss_times: dict[tuple[str, int], float], channel: str, event: Event) -> bool:
    """Whether an error replaces the end of an output of `channel` whose incarnation is in `loss_times`."""
    return isinstance(event.message, Error) and event.message.code == ErrorCode.CURSOR_EXPIRED and any(
        (name, event.message.message) == (channel, f"the rest of {incarnation=} is lost")
        and time < event.time for (name, incarnation), time in loss_times.items())
