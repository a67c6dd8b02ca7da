# Live viewers skipped acknowledged units at a lost quorum

- **Found by** the project's own audit and simulator, whose checkers excused it. An independent tester, a model, counted 11 to 83 units per event.
- **How it showed.** A live viewer went from the last committed bundle to the successor. Viewers of a delayed language missed up to 11 s. Seven mergers
  that started 0.3 s apart with intact disks had the same effect.
- **Cause.** The units that were still being processed existed only in a log without a quorum, whose salvage only pinned viewers could read.

## Options

| Option | Outcome |
| --- | --- |
| Output the rest as fallback at the old indexes | Rejected: a majority that is only cut off may commit processed bundles there |
| Carry the units into the successor | Rejected: a recorder that reads both incarnations gets them twice, and a viewer that enters in between has no keyframe |
| A third incarnation between the two | Rejected: the units would appear under an incarnation that did not acknowledge them |
| Send the salvage to every viewer | Rejected: the protocol promises consecutive indexes, and the library of 0.3.0 would reconnect forever |
| A salvage from the viewer's own position, on request | Chosen |

## Fix

When an edge has all that the old leader or the last copy has committed, it asks that merger for the units from the viewer's next bundle on. Pairing depends only
on timestamps, so the merger finds that position without knowing what was decided. The viewer gets `BundlesSkipped`, those units as fallback, and then the successor.
The coordinator also starts no successor while the mergers are returning from an outage.

The simulator found four mistakes in the first version:

- Two copies of different length gave one index two contents, because the last units pair differently. The index now encodes the origin and the unit count.
- A copy that lacked a frame counted its packets as bundles of their own, and repeated one. The position is now found only from pairings that are final.
- A leader answered "nothing" just before it learned of the interruption. It now waits for that.
- A viewer never asked again after a stale copy had answered.

## Cost

Two round trips before the successor. The salvage is fallback, so a private pipeline shows no picture during it, which in a delayed language lasts for seconds.
After an outage of all mergers, a broadcast whose disks do not return starts up to 5 s later.

## What remains

- [Other clients](bug-plain-viewers-skip-units.md) and [HLS](bug-hls-lacks-salvage.md) needed fixes of their own.
- Units whose two disks are both away come [from the ingest](bug-absent-majority-holds-units.md).
- A restarted or spare merger has not seen the units arrive, and so holds a delayed language's salvage for too long. With its stall check on at double failures,
  `sentences` had gaps of 2.2 and 2.6 s in 2 of 120 seeds, so that check stays off. After the later fixes, 3 of 800 seeds had gaps of 2.4 to 3 s.
- In 1 of 2,950 simulator seeds, a stale last copy answered while a stalled leader held more, and the viewer moved on.
- Pinned viewers can still see different ends of one output after a lost majority.

## Tests

`LiveSalvageTest` and `MergerOutageTest`. Every simulator run now checks each viewer by itself (`skipped_unit`).
