# Continuing after two replicas fail at once

## Problem

In `scenarios/double_failure.toml` viewers of 0.1.0 waited 6.2 s: 5 s for the ingest to give up, then for a keyframe. A
restarted encoder stayed off air. After two erased disks, viewers got `WatchEnded`. The survivors' election could wait
forever for a former member.

## Options

| Option | Outcome |
| --- | --- |
| The remaining replica takes over, or sent units are resent to a new log | Rejected: the others may be partitioned, and still deciding those units for an edge |
| Seal the old log at the ingest | Not built: every release would need a round trip to it |
| Seal it at all edges | Not built: in a large fleet some edge is always away |
| A shorter timeout alone | Not enough: the next keyframe is up to 2 s away |
| Continue from the first unsent unit, with the group of pictures as decode-only references | Chosen. It needs nothing new of a publisher |
| For a restarted encoder, estimate the end of the timeline from a clock | Rejected: safety would depend on that clock |
| Reserve timestamps in the directory, 30 days at a time | Chosen. The leader rejects units beyond the stored limit. With a first step of 30 minutes it could not, since channels must outlive the coordinators |
| After two mergers are declared lost, serve the undecided tail raw or not at all | Rejected: acknowledged units would be degraded or lost. The last copy decided them at first, which [proved wrong](last-copy.md) |

One run each, on a machine with a load average of about 60: a gap of 1,113 ms in `double_failure` and 970 ms in
`erased_disks`, with no violation.

## What the simulator found

| Mistake | Fix |
| --- | --- |
| The quorum returned while the successor started, and viewers waited on an empty incarnation (10 of 2,500 seeds) | A report from the old leader cancels the start |
| Two lost holders were taken for a lost majority, although one had never voted | The most current copy's membership decides |
| Stale reports replaced a last copy that was leading | Choose again only after its merger has disconnected |
| The old leader held all processor slots, so no successor started | A successor may start without processors |
| A leader elected beside two full disks counted as an election in progress | The coordinator judges every stall |
| References of one session were logged for another (1 in over 30,000 seeds) | They are discarded when the session changes |
