# The replay of input after a takeover

## Problem

A cut removes acknowledged units from a log, and sometimes their session. The ingest and the publisher library hold the last 5 s.
They must return to the log with their own timestamps, without the publisher noticing.

## Design

[The plan](one-log.md) had the leader report a lower progress, and the ingest answer with its ring. That covers only the connected ingest, and
every layer would have had to cope with a progress that goes back. Instead, each ingest sends every new leader a `ReplayOffer` for each session that it knows,
also after the connection has closed. The leader compares it with its log, collects what is missing, logs it in one step, and only then opens the stream.

- The replay has no state in the log. If its leader fails, the same offers start it at the next one.
- Several ingests, several sessions, an end, and units that the old side has acknowledged after the cut are all the same case.
- The publisher is asked last, and only for a hole, because its uplink may be slow.
- A leader replays only after a cut in a later generation than the one that acknowledged. Otherwise two disks were rolled back, and it asks for a cut, since viewers must hear that bundles change.
- A 0.4.0 client cannot say what is settled. Its first unit on a connection shows it, and the ingest offers again.

## Wrong guesses

| Guess | What happened | Rule |
| --- | --- | --- |
| The log's session can be reported as usual | The survivor reported the session before the cut one, so the directory listed the live encoder as replaced | Report nothing until a session has resumed |
| A cut session that names the log's session as its predecessor is the later one | A backup that took over on the old side, after the cut, displaced the live primary when the partition healed | A session that has resumed in the new generation stays |
| Two rings cover a change of ingest | The units in flight at the change are acknowledged on the next connection, and are in neither ring | An ingest keeps them, and the leader logs them if another offer settles them |
| The floor is harmless in one log | Retention counts source time, so a skip of 30 days would expire the log | Checkpoints leave skipped time out |
| Without a survivor, replay the whole ring | See below | |

## Without a survivor

`simulate --profile triple_failures` has video of up to 2.4 Mbit/s on links of 6 MB/s and disks of 4 MB/s. A whole ring is 1.7 MB, which the leader copies to two replicas and each edge.

| Step | Gap in `scenarios/triple_failure.toml`, simulated at `--scale 4` | Seeds with a gap over 2 s |
| --- | --- | --- |
| Every unit is processed again | Up to 1.5 s in 2 seeds | Hidden by another bug |
| Units that the edges had received fall back at once | Up to 0.64 s in 4 seeds | 6 of 80 |
| The ingest sends only 256 KiB of those frames, and at least from their last keyframe | Not measured | 5 of 120 |
| The audio of slow stages falls back as early, and the publisher stays at its ingest | Not measured | 5 of 300 |

The leader tells the ingest how far the output has come, and holds that back while an edge lags. A viewer that is further behind, and leaves the edge that has its bundles, gets
fallback or a lost range although a ring held the frames. A log that has survived always gets every unit.

## A limit of the simulator

At full size, the simulated `triple_failure` had 0.8 to 2.1% fallback and 1,800 hedges per run, all after ordinary double failures. The simulated executor started one task per core and iteration of the
event loop, which is 4,000 tasks a second on two cores, whatever they cost. With cores that run between iterations, it has no hedge and a gap of 448 ms. Scenarios use that mode.
On real processes, one run had no fallback and a gap of 667 ms.
With it, `TransientStallTest.PauseOfTheMachineSuspendsNothing` suspends channels after pauses of 1.4 and 1.8 s, and in one build after 1 s: the results of the backlog probably reach the starved mergers at once.
That is likely to be true of real processors as well, and is not fixed.
