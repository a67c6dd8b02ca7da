# Full disks and erasure

## Problem

Retention advanced only with a new checkpoint, which a full log refused, so it never recovered. Each restart also used one of
its reserve segments. And expired video stayed in recycled files until a busy log overwrote it.

## Options

| Option | Outcome |
| --- | --- |
| Reserve twice the retention, for the growth after a restart | Halves the capacity, and does not help when another program fills the disk |
| Expire the oldest entries early, and run in the log's own files (kept) | No stall; `full_disks` has a longest gap of 131 ms |
| Continue the last segment after a restart | A restored copy would repeat addresses under one salt |
| Truncate the last segment at a restart (kept) | Five restarts on a full disk leave the log writable |
| Zero expired records in place | They share blocks with live ones, so a torn write would lose data |
| Copy the live entries out of any segment with an expired one | Copies the whole log after each replica move |
| Close segments by time, and zero released files with `FALLOC_FL_ZERO_RANGE` (kept) | Only metadata changes, and a busy log reuses its files first |

The options that were not kept were rejected by reasoning, not by measurement.
