# An independent audit of the takeover and of shows

The tester is a model that wrote none of the product's code. It recorded what clients sent and received while nodes failed, and checked that record.
It ran once on 711ae424, and again after the fixes that this caused (78431459 and f898ff03).

## Promises

| Promise | Source | Result after the fixes |
| --- | --- | --- |
| Audio is within 40 ms of its frame, and no timestamp goes back | Brief 1 | Held |
| A takeover changes no timestamp | Guarantee 1 | Held |
| An encoder that restarts during a cut continues 30 to 90 days later | Protocol | Up to 480 days (finding 5) |
| Results belong to their epoch, and epochs decrease only at a cut | Brief 2 | Held |
| Each viewer gets each acknowledged unit once and in order, or `UnitsLost` names it | Brief 3, guarantee 3 | Held |
| Two failed mergers cost no acknowledged unit, even with erased disks | Design | Held in the runs that failed only two at a time, one before the fixes and one after |
| Three cost none that a surviving ingest or publisher holds | Design | Held without a delay, not with one of over 5 s (finding 4) |
| Viewers of a generation get the same bundles and the same HLS files | Protocol, HLS | Held |
| The publisher notices nothing | Guarantee 3 | Held: no session changed its incarnation or offset |
| A show's delay is a minimum, whatever fails | Guarantee 1 | Held. The youngest unit was 0.4 ms older than the delay |
| A takeover never weakens the blur | Design | Broken at first (finding 1), then held |
| No token or stream name loosens a show; deleting or changing it leaves the running broadcast's pipeline and delay | Shows | Held |
| A takeover takes at most 2 s, unless more fails meanwhile | Guarantee 3 | Noted only. With overlapping faults, gaps reached 2.9 s without a delay, 7.2 s where delayed output was lost, and 9.3 s beside a source's pause of 6.1 s |
| A restart costs only time | Robustness rule | One merger aborted (finding 3) |

## Method

Each run had 18 processes with TLS and tokens on loopback: three coordinators, seven mergers, and two each of video processors, audio processors, ingests and edges.
Up to three such clusters shared five cores. Steal was 0%, and 2% in one run, but the host was busy, so the gaps are no measurement.

**Synthetic runs** had eight channels of 0.2 to 2.5 Mbit/s, with live, slow and adaptive viewers, recorders and viewers with old cursors. The publishers kept 20 s for a replay. Four channels had shows with
delays of 0.5 to 8 s, two of them with a private pipeline. Their publishers had unrestricted tokens, and asked for no delay and a pipeline that is not private.

The clients and the first checker came from the stress harness, which is not in the repository. That checker allows a release 300 ms early, checks it only for one unit of each bundle at live viewers, and knows no shows. A second checker therefore
compares every unit at every viewer with the time of its first transmission, without a tolerance, and checks order, timestamps, raw payloads and loss again. It found all of six planted alterations.

**Real runs** had three shows that ffmpeg published over RTMPS: the default pipeline with four languages and a delay of 4 s, one without a delay, and one with 3 s whose blur was switched every 3 to 7 s.
Each picture had a face and its index. Encoders reconnected with tokens and stream names that asked for no blur and no delay. ffmpeg decoded every native viewer's video, and the HLS parts and segments of both edges.
A blurred face kept under 1% of its detail and a visible one 100%, so the switched show is also the control for that measure.

## Schedules

Each round failed two or three replicas of one channel, 0 to 0.9 s apart, for 0.4 to 5 s. Each replica got its own fault: a kill, a pause, an erased disk, a power loss, or a partition in one or both directions.
Within a second, up to three of these followed: the failure of the channel's ingest, an edge, the active coordinator or the new voters, and an encoder restart. The next round began 0.2 to 6 s after the last fault ended.
Variants had only two replicas, only pauses and partitions, continuous restarts and backup encoders, a round right after each change of the blur, or shows that were deleted while live.

| | Before the fixes | After |
| --- | --- | --- |
| Runs of 80 to 120 s: synthetic, real | 5, 3 | 6, 3 |
| Rounds; faults | 91; 377 | 102; 423 |
| Takeovers with a cut; lossless | 447; 7 | 509; 3 |
| Acknowledged synthetic units; their deliveries | 297,988; 1,735,009 | 384,465; 2,204,542 |
| Silently missing, repeated, reordered or retimed | 0 | 0 |
| Deliveries that `UnitsLost` replaced, also at slow viewers and old cursors | 6,193 | 14,940 |
| Synthetic units checked against a delay; early | 1,453,881; 0 | 1,854,808; 0 |
| Decoded pictures, native and HLS; early | 209,195; 0 | 219,019; 0 |
| Pictures that had to be blurred; episodes with a visible face | 177,760; 2 | 179,394; 0 |

The two counts of announced losses are not comparable, because the schedules differ and faults overlap by chance.

## Findings

1. **A cut exposed frames that had been blurred.** The operator switched the blur off, and three replicas failed 0.6 s later. The replay processed the preceding seconds with the new parameters, so viewers of
   a delayed show saw a face that was captured while the blur was on. Fixed in 78431459, which withholds such frames. It did not recur in 21 rounds that each followed a change of the blur.
2. **A viewer that reconnected just after a cut bypassed its edge's cache.** It lost 2.5 s, or stalled for the whole delay, while other viewers of that edge got those units. The edge now serves it the replaced generation.
   That did not recur.
3. **A merger aborted 17 ms after its start.** The check in `TlsRecordCipher`'s constructor failed, once in all runs. The first `EVP_CIPHER_fetch` in the shared library context races between handshake threads in OpenSSL 3.0.
   In a separate program with four threads, 3,160 of 6,000 first fetches returned null, and none after one earlier fetch. The race is older than the takeover. The module's loader now makes that first fetch; the audit did not run again.
4. **A playout delay outlasts the replay.** Without a surviving replica, the ingest replays about 5 s, even if the publisher holds more. The rest of the delay exists only in the edges' caches. Viewers lost 0.1 to 7 s when they had to change their edge,
   or when a second cut followed within the delay, apparently before the edge had fetched the first one's generation. They were told, and the guarantees state this limit. A related loss of 0.36 s behind a sentence stage was fixed in 78431459.
5. **The timestamp jump grows with the number of cuts.** It was 60 to 480 days. An RTMP encoder takes it whenever its ingest fails together with a cut, because it must reconnect.
6. **A new HLS playlist can start with black.** After a cut, one began with 4.8 s of black pictures for a time in which native viewers had video. The probable cause is that the replay has more audio than video.

## Not checked

- Separate machines, clock steps, congestion, full disks, overload and processor failures (brief 4 and 5).
- SRT, WHIP, browser viewers, clients of 0.4.0, `blur` with `except`, and the content of audio, captions and translations. HLS was checked for its video only, and not for completeness.
- The last frames of an RTMP connection that failed, because no acknowledgement says which were promised. Frames within 0.5 s before a command that switches the blur off.
- Whether every announced loss was forced. The tester traced eleven at live viewers, and none at slow viewers or old cursors.
- Two reports of the media checker: a last frame that was marked `repeated`, which is allowed, and one count of HLS parts' pictures that differed from their samples in the first run. There, the last part of a playlist overlapped the one before it, which was not traced further.

No schedule became a test. The harness needs root, nftables and a network namespace, and its findings depend on races.
