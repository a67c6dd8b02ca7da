"""Decides whether the recorded faults justify a salvage.

A merger cannot tell whether its disk was rolled back. If it restarts while the disk of another holder is
erased, a majority may have committed entries that no disk holds now, so the log must not continue.
"""

from itertools import pairwise, permutations

from protocol import FIRST_LIVE_SALVAGE_BUNDLE, Error, WatchAccepted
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


def is_loss_reported(record: Record, event: Event) -> bool:
    """Whether an error takes the place of an output's end, after both disks of some units were destroyed."""
    return (isinstance(event.message, Error) and event.message.message.startswith("the rest of incarnation=")
            and any(interval.end < event.time for interval in record.data_loss_intervals))
