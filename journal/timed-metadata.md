# Timed metadata

**Problem.** A product card must appear once, with its frame, in every language, and a confirmed one must survive what an acknowledged unit
survives. That includes a takeover without any surviving replica, after which only the ingest and the publisher have the last seconds.

## Which path

The alternatives were judged on paper; only the last was built.

| Path | Why not |
| --- | --- |
| The admin API sends the cue to the leader, which logs it | A cut loses it, because only units are replayed. It would need a holder outside the log anyway |
| The coordinator stores it in etcd and publishes it in the directory | A write and a directory update for each card, and it races with the frame |
| A third source beside video and audio | Every `PerSource` value, sequence, gap rule and stored layout changes, and released clients cannot number cues that they never sent |
| The ingest attaches it to the next unit | The publisher's copy of that unit lacks it. After a change of ingest, the leader drops the unit as a duplicate and acknowledges it, cue and all |
| **A record of its own, through the ingest, deduplicated by id** | Chosen |

Cues form a set, so they need no sequence numbers and no part in the replay protocol. Each holder sends its recent cues to each new leader, which logs those that it does not know. Three rules make that exact:

1. The ingest fixes the timestamp before any leader sees the cue, so every generation pairs it with the same frame.
2. The leader accepts only a timestamp beyond all bundles that its logged units can form. The cue then precedes its frame in the log, and no prefix has the frame without it.
3. The answer waits until a C++ publisher has returned the cue. Otherwise the loss of the ingest and the quorum would lose a confirmed cue although its frame is replayed. This costs one round trip to the publisher.

An unconfirmed cue can be shown on the old side of a cut, and then be logged again by a retry. Only the viewer can know that, so the client libraries drop an id that they have seen.

## The current cue

The merge keeps the latest cue of each kind in its checkpoint, so it outlives the retention. A subscription's first part carries that state, and each receiver then applies the cues itself.
Sending it at every keyframe would have left an HLS packager that starts between keyframes without it, and its segments would differ from those of other edges.

One current cue for all kinds was the first design. An encoder's ad marker would then have removed the product card for every late viewer.

## The time of day

`PROGRAM-DATE-TIME` must be equal on all edges and linear in media time, because players align renditions by it. Each segment's arrival stamp would jitter, so the log anchors the
offset at the first unit, and again only where the timeline steps by over 2 s. The first unit waits for admission, so dates are late by that wait. They are therefore not used to measure a viewer's delay.

## What the checks found

One of the first 140 simulated seeds had a viewer that joined during a takeover and got no current cue: the edge copied the replaced cache without that state. 700 seeds passed after the fix.

With real processes, `cue_faults` confirmed 1,329 cues and compared 5,316 deliveries without a violation. In Chromium, 1,000 cues fired once each on both transports while mergers and edges were killed and paused. Each ran once.
