# A complete replay that live viewers do not wait for

## Problem

Without a surviving copy, the ingest [replayed](input-replay.md) only 256 KiB of the video that edges already had, and its ring did not cover a playout delay. A viewer that was behind, and changed its edge, lost units that the ingest held.
With two payload copies, a third of all double failures have no survivor. But a log is sequential, so the old frames delay the live ones.

## Options

`simulate --profile triple_failures`, seeds 1 to 200: up to 2.4 Mbit/s on links of 6 or 25 MB/s and disks of 4 or 12 MB/s. Each row adds to the one before, and each change draws the runs anew.

| Step | Mean of the viewers' longest gaps | Seeds with a gap over 2 s |
| --- | --- | --- |
| The truncated replay | 591 ms | 3 |
| The whole ring, in order. Edges join after the replay, not at its first bundle | 709 ms | 15 |
| The leader remembers the replay's join points, and a replay feed serves all that it has cached | 666 ms | 13 |
| **Headers first, and the delivered frames' payloads after the live units** | 558 ms | 5 |
| The keyframe after those frames falls back too | 542 ms | 2 |

The two remaining seeds have a stage with 3 s of latency on the slowest link. Their undelivered frames alone take over 2 s.

| Not built | Why |
| --- | --- |
| Replay as much as fits into 100 ms | Slow links would still lose units |
| Let the followers skip the delivered part, and fetch it as history | The ingest's link and the leader's disk would still carry it first |
| Put the delivered part into an archive of its own | It would need a generation id, and a second splice for each viewer |

## Design

Bundles depend only on timestamps, so frames without payloads already get their final indexes. They fall back at once, and no stage gets them. The leader then fetches half a second of payloads
at a time, and logs each batch. A subscription that reaches such a frame waits until the last batch is committed, reads the batches back, and fills the frames in. If the ingest fails first, the rest is a lost range.

## Wrong guesses

| Guess | What happened | Rule |
| --- | --- | --- |
| Edges should join at the last join point after the replay | With a slow stage that is seconds beyond the viewers, who then searched backwards one disk read at a time: a gap of 5.3 s | They join at the last one that has fallen back at once |
| That join point follows the deferred frames | Only if their next keyframe is skipped too. Otherwise the live feed waited 1.9 s for the payloads | Skip it |
| An ingest whose acknowledged units all survive has nothing to replay | The next ingest had acknowledged its units in flight | Its offer is kept until another one shows a cut |
| The ingest needs the payloads for 5 s after a request, and a closed session for 5 s | On full links the first request came 6 s after the replay (`congested_takeovers` 440096), or the publisher changed its ingest during the fetch (440022) | They stay for 30 s until the last batch is sent, and keep their session |
| An archive is better than the live log up to 4.5 s beyond the lost range | An archive whose fetch never finished lacks frames that the next replay has. After its later frames, the splice removed those (440004, 440035) | The edge leaves it at the first missing frame after the lost range |
| One notice for each lost range is enough | Captions lagged the replay by 5 s, so a viewer that joined after the notice got the captions around the range (440022). Removing the captions before a viewer's first packet would change every join | Join points repeat an audio range until the captions have passed it |

## Not solved

- The deferred frames are fallback, as are those of a playout delay that the stages cannot process in time. Under a blur, they are withheld.
- The publisher is not asked for deferred payloads, so they are lost if the ingest fails within about 2 s.
