# Auditing real channels

**Problem.** The black-box audit covered only synthetic channels, under signals and disk copies. Nothing independent checked
the RTMP and SRT gateway, the media stages or HLS, and it had no partition, power loss or pause short enough to end during
a hedge. ffmpeg sees no acknowledgement, and the stages re-encode, so the synthetic checker's byte comparison does not apply.

| Decision | Alternative | Why |
| --- | --- | --- |
| Each picture shows its index as 16 bars | A flash per second, as in `real_media_test` | A flash checks one frame in 30. Bars survive re-encoding and show any repeated, stale or shifted picture |
| Compare HLS with the decoded native output | Decode HLS alone | It also finds a picture that native viewers were refused |
| Drive the existing fault shim from Python | Network namespaces | It needs no privileges, and it can drop unsynced writes |
| No time limits in the CTest run | The 2 s limit | It must pass on a busy machine. It took 46 s at a load of 44 |

## Results

Five runs with real channels, on 14 shared cores at a load of 12 to 44, showed no lost, repeated, stale or exposed unit. The
longest gap after a processor fault was 417 ms.

Two documented limits came from violations. Both concern the end of an incarnation that has lost its quorum:

- HLS follows the new incarnation at once, so the last 3 to 30 pictures of the old one were only readable by cursor.
- With B-frames, the last unit repeated the picture before it, because its own picture came later in decode order.

**Wrong guess.** The first runs never reached the edge's splice path: `strace` showed no such call, because no write was
large enough. One channel now has 17 kB keyframes and 16 viewers.

## Review of changed checks

| Change | Finding | Now |
| --- | --- | --- |
| The benchmark declares dead mergers lost when a drain stalls | It would also have hidden a stall after a single failure | Only after two merger faults |
| The last captions of an open stream are excused | Any number of them | At most 2 s |
| The simulator accepts a decision on one disk after a survivor's election | In every profile, so a wrong survivor election would excuse itself | Only in runs that exceed the durability promise |
| The HLS alignment test moved into `real_media_test` | It needed one flash instead of three | Three |
| The HLS privacy test selects segments by the kill time | It skips at least the first 0.5 s, but no longer trusts the playlist's mark | Unchanged; the audit checks every frame |
| The voice-over test streams until it hears the voice-over | It lost the HLS check, the clean end, the encoder's errors and the exact frame count. Withheld frames after the analysed prefix could excuse missing flashes in it | It stops the encoder cleanly after the detection, and runs every original check on the whole stream, against ffmpeg's own frame count |
| HLS may lack the last 4.5 s of a replaced incarnation | For any incarnation but the last, and it also excused shifted beeps and missing marks | Only absent trailing output, at most 1 s, after a recorded quorum loss |
| A unit at a cut may show a neighboring picture | Also without B-frames, an earlier one at any reconnect, and none at all up to sequence 2 | Only with B-frames; an earlier one only as a repeat, at a recorded quorum loss or at a reconnect, where `EncoderReconnect` with `-bf 2` shows it as the nearer picture |
| A quarter of the simulated mergers are busy; even seeds above 1,000 of one profile add rollbacks | Existing seeds run differently, with no check relaxed | Unchanged |

Four runs with a lost quorum (seeds 4, 6, 7 and 10, load up to 33) sized the narrower exemptions. Seed 6 showed two things:

- HLS seemed to lack 48 pictures, 45 of which native viewers had before the outage. No successor could start for 7.5 s, so
  both edges dropped the stream and then answered 404 instead of ending its playlists. The 4.5 s had hidden that. The
  checker had decoded only complete segments; it now decodes the parts of the open one too. The 404 stays, and is
  documented: an edge that is cut off does not know where the incarnation ended, and a last segment that it completed could
  differ from another edge's file of the same name.
- A false `content_skew`: the audio ended 142 ms into a beep, and the decoder reported a beep only once silence followed.
  It now appends silence, so that beep is measured too.

Where the playlists did end, they lacked 0 to 5 pictures, all released after the replacement. Three more runs (seeds 6, 13
and 15, load up to 45) passed the narrower checks, and lacked 2 to 7 pictures.

## The missing voice-over

`VoiceOverTest.DoesNotShiftTheOriginalAudio` failed once at a load of 88. Ten busy loops beside it on two cores reproduced that.
The recognizer's thread has nice 5 and got as little as 2.5% of a core. Once it was 5 s behind it blocked the stage, and the
stage's process was replaced every few seconds, each time loading the model again. So the 14 s clip was a hidden speed limit.

The test now streams until it hears the voice-over, for at most 120 s. Under the same load it passed once after 77 s,
and failed once with no voice-over in 120 s, when the two cores also ran other work. The starvation is not cured. Loading the
model before lowering the priority gave 42 s in one run; that is no evidence of a cure, and it was not kept. Dropping audio
instead of blocking would end the restarts, but would lose captions without a fallback mark; it was not tried.

## The repetition on commit f3bff71

56 runs on unused seeds, four at a time on 14 shared cores, at a load of 13 to 46. None was repeated, and none had a violation.
They had 4,040 fault steps and checked an acknowledged unit against an output 4.6 million times.

| Channels | Seeds | Runs with 3, 4 and 5 mergers | Longest gap after a processor fault or overload, ms |
| --- | --- | --- | --- |
| Synthetic | 9101 to 9122, 9202 to 9223 | 15, 14, 15 | 436 |
| With `--media` | 9302 to 9307, 9402 to 9407 | 4, 4, 4 | 839 |

These promises are neither checked by the audit nor listed under "Not covered here" in its README:

- Recovery from a processor that is slow but answers, and the move of 200 tracks at once.
- Bounded merge buffers, and the isolation of one language from another. `bystander_fallback` compares only the two pools.
- The repair of a corrupt disk, and mergers that are declared lost.
- The constant playout delay, and the end of a stream 60 s after its publisher stopped.
- Admission by replicas, bandwidth, disk or measured pressure, and the slowing of a publisher above its declared rate.

### The repeated picture at a reconnect

`is_reordering_substitute` now accepts a repeat of the previous picture at a reconnect. Two of the records above had nine
reconnects with B-frames and never needed the exemption, so a temporary variant of `EncoderReconnect` cut a clip after each
of its first 19 frames instead:

| B-frames | Cuts with a substitute | Picture shown, relative to the unit's own |
| --- | --- | --- |
| 2, as in the audit | 12 | -1 six times, +1 six times |
| 3 | 14 | -1 or +1 |
| 7 | 16 | -1 or +1, except for one -2 and one +2 |

Only the last two frames were affected, and the next session always showed its own pictures. The old check would have rejected
a third of the cuts with two B-frames, where the repeat is 33 ms from its unit and the later picture 67 ms. The change is
therefore right. It relaxes only `wrong_picture`; timestamps, sequences, epochs and beeps are checked as before.

Two limits remain. With seven B-frames, the last frame before a cut can show a picture 67 ms from its timestamp, with no
mark. And the exemption allows a distance of two pictures, although the audit's encoder needs only one.

## The privacy test's positive control

`hls.playback.privacy` failed once under TSan on a saturated machine, before its fault: its first two segments were withheld, and it
expected a picture there. 24 busy loops on its four cores reproduced that. It now waits for a picture, and requires the `withheld` mark
on each black segment instead of anywhere in the playlist. After 14 s of that starvation the release build recovered in four of four
runs. The TSan build recovered in two of six; its stage is probably too slow to catch up, which was not traced.

## Salvages, noisy machines and shortages

**The 39 unjustified salvages were the checker's error.** It accepted a salvage only after two lost disks. But an erased disk beside an
intact restart leaves the same disks as an erased disk beside a rollback, so the log must end in both cases. The checker now
records outages and placements, and requires an erased holder and the restart of another within 3 s. A first replacement for the simulator's
checker was rejected: it never forgot a restart, so faults 20 s apart excused any early end. We suspected that ended logs are never
repaired, and would be salvaged after a much later restart. A wipe followed by five spaced restarts gave no salvage.

New seeds and the scenarios `--noisy` and `--shortage` found these defects:

| Run | Defect |
| --- | --- |
| `--seed 2 --round-count 2` | A new and a continuing session at one ingest took the leader from each other without end, and the channel stayed off air. 0.2.0 has this too |
| `--fleet --seed 2` | A report from a leader whose followers were both paused withdrew the successor, which gave a gap of 2.5 s |
| `--media --seed 5` | After a salvage, an edge published a shorter last part and segment under names that another edge had used |
| `--shortage`, seeds 2 and 3 | A publisher's reconnect ended its suspension, so units were rejected as late and lower channels were served |
| `--shortage --seed 3 --round-count 2` | With two slow disks, nothing was suspended for 11 s, and all channels were up to 8.1 s late |

The audit had two defects of its own. It looked for open HLS parts under names that included their query. Its clients returned to
a paused ingest with a timeout of 1.8 s, and so caused gaps of 2.9 s.

The C++ clients of 0.2.0 stayed connected through a suspension, resumed, and got the reason of an end. The audit does not limit CPU time:
its ten channels need too little of it for a quota to bind.

## Lost majorities, and the repetition on commit 655bc50

Two changes had run only in the simulator: the failure of the active coordinator with two replicas, and the spare merger's copy of a log
without a quorum. `--majority` runs both on real nodes. Both held. The longest gap was 1.97 s, which leaves no margin, and the copy had every
acknowledged unit after all three original replicas were destroyed. The scenario found three other defects:

| Seeds | Defect | State |
| --- | --- | --- |
| 12004 to 12006, 12009 | After `node remove` of two replicas, a log was never copied again. Two further failures, 13 s apart, lost acknowledged units | Fixed in 5d17587 |
| 12004, 12009 | After a pause of the active coordinator, a reader of the events got a false `has_gap` and repeated events | Fixed in 068eef5 |
| 12004, 12108 | Both holders of such a log fail 0.5 s apart. Since 5d17587, a spare that could not fetch the log then serves as its last copy: the output is empty, the salvage differs from the earlier one, and there is no error | Fixed in ba6cc15 for an empty holder |

In the last case the loss itself is beyond the promise, but the answer should be "every copy is lost", as it was before. A holder must not become the
last copy before it has completed its fetch. Step 3 can hit both holders of a log of step 2, and the checker does not excuse that loss, so CTest does not run the scenario.

Twelve runs on 655bc50, at a load of 59 to 110 on 32 shared cores. None was repeated on that commit.

| Scenario | Seeds | Result |
| --- | --- | --- |
| Default, `--failover --credentials`, `--media` | 12105, 12104, 12106 | No violation; at most 367 ms after a processor fault |
| `--fleet`, `--noisy` | 12101, 12102 | No violation; longest gaps of 1.27 and 0.48 s |
| `--shortage` | 12103 | **One channel had an added delay of 2.17 s.** The cause was not traced |
| `--majority` | 12005, 12011 (both `--round-count 0`), 12107, 12109 | No violation |
| `--majority` | 12004, 12108 | **The empty holder above** |

### Review of the checks that changed since 0.2.0

| Change | Finding | Now |
| --- | --- | --- |
| `OverlappingFaultsTest` allowed 2.6 s | After the limit returned to 2 s, the check of added delay was still off | Restored |
| `SuspensionTest` ignores one flash in HLS | Anywhere in the clip | Only inside the suspension. The number of lost frames still has no upper bound |
| The audit excuses a gap that overlaps a suspension | In full | Only the overlap |
| `steady` allows acknowledgements 45 ms instead of 10 | A deliberate cost of batched commits; the old limit was not wrong | Unchanged |
| `PublishersMoveToAnIngestWithCapacity` expects the redirect only after the moves | The old form fails: a new channel gets no redirect while publishers move | Unchanged |
| `PackingProperty` requires 75% on one and two cores | The bound follows the result, and the goal was 80% | Unchanged |
| `LargeTrackNeedsANodeAfterAFailure` replaced a test of reserved space | Right: small tracks now move away, which `MixedPoolTest` checks | Unchanged |
| The HLS checks select one rendition | As strict for the best one. No test was found in which hls.js switches renditions | Unchanged |
| The load shedder's tests were deleted | Pauses, CPU steal and recovery moved to `InputPacingTest`. The sweep of remaining capacities, stalled or full disks, sync latency, the burst after an edge's failure and recently starved spares have no direct successor | Unchanged |

## The repetition on commit 8643f59

Seven runs, two at a time, at a load of about 30 to 80 on shared cores. None was repeated. Six had no violation, and none had a wrong answer.

| Scenario | Seeds | Result |
| --- | --- | --- |
| `--majority` | 12004 | **Four `unexpected_end` violations, from one documented loss of both disks.** Longest gap of 1.94 s |
| `--majority` | 12108, 12201 | No violation; longest gaps of 1.87 and 1.94 s |
| Default, `--failover`, `--media` | 12202, 12203, 12204 | No violation; at most 241, 190 and 443 ms after a processor fault |
| `--shortage` | 12205 | No violation; an added delay of at most 1.75 s. Four suspended channels ended with a reason |

In seed 12004, step 2 left incarnation 6 with two holders, and step 3 partitioned both permanently, 0.5 s apart. Three spares were
assigned afterwards, too late to fetch the log. None served as its last copy: after `node remove`, the viewer of each language got the error
"every copy of incarnation=6 is lost". That confirms ba6cc15 on real nodes. The incarnation's 320 bundles were readable after step 2, which
is why the checker reports no `missing_unit`. Seed 12108 lost no log this time, since a seed does not fix the timing, so it does not test the fix.

These limits remain:

- A partial copy whose sources are lost still ends early without an error, as the guarantees state. No run showed that case.
- The error for a lost log has the code `cursor_expired`, which the protocol's table of errors describes only as older than the retention.
- The failure of two replicas with the active coordinator leaves a margin of only 60 ms to the limit of 2 s.
- The added delay of 2.17 s in `--shortage --seed 12103` is still not traced. That seed, `--fleet`, `--noisy` and `--credentials` did not run on this commit.

## The repetition on commit 9251fb1

Fourteen runs, up to five at a time on ten shared cores, at a load of 46 to 111. No completed run was repeated. The runs with sentence stages
or mixed releases used temporary wrappers. The audit's decoder rejects the new browser message 34, which aborted the first attempts of seeds 13303
and 13306 before any fault; the wrappers skip it. The audit has no adaptive viewer, so `bench` covered renditions.

| Scenario | Seeds | Result |
| --- | --- | --- |
| Default, `--media` | 13304, 13302 | No violation; at most 241 and 409 ms after a processor fault |
| `--shortage` | 13301, 13307 | No violation; added delays of 1.80 and 1.70 s. Five suspended channels ended with a reason in each |
| `--majority` | 13310 | No violation; longest gap of 1.94 s |
| `--failover --credentials` | 13309 | **A confirmed `channel set` was lost** |
| Default, with every second node of each role on 92903f1 | 13311 | No violation |
| Default and `--failover`, with synthetic sentence stages | 13303, 13306 | No violation; at most 185 ms after a processor fault |
| `--majority --round-count 0`, with the same stages | 13312 | **Eight `unexpected_end`, from the documented loss of both disks:** the two holders of a log failed 0.5 s apart |
| `--media`, with `transcribe` and `translate` as sentence stages | 13313 (`--round-count 0`), 13314 | None in the first. **In the second, HLS lacked 51 pictures and eight beeps** |
| `bench rendition_faults` | 13305 | No violation; 189 changes of rendition, longest gap of 308 ms |
| `bench sentence_languages`, reduced to 12 channels | 13308 | **Eight channels suspended for 42 s in total, and a gap of 732 ms.** No wrong unit and no fallback |

**The lost change (open).** `ChannelLifecycle` copies a successor's parameters when its start is requested. The old incarnation stays live until the
successor does, and its leader confirmed a change about 50 ms before that, without a quorum. The successor ran with the earlier value. It is a race, which needs no load.

**The missing pictures.** The violations that were printed are at the end of an incarnation that lost its quorum. Its delayed output ended 1.6 s before every node lost
power. The HLS clients had not read the final playlists by then, and the restarted edges answered 404. The clients were probably waiting for the successor's `index.m3u8`;
HTTP responses have no recorded time. No native output lacked a unit.

**The suspensions** began a few seconds after three more clusters had started on the same cores, and the load generator was paused for 10 s of the run.
Machine load is the likely cause, but a merger had also returned 2 s earlier. Through the first six faults, the longest gap was 174 ms.

No run checked that a sentence stage loses no word.

### Review of the checks that changed since f78fa40

No existing limit, seed or workload was relaxed.

| Change | Finding |
| --- | --- |
| The tests' ffmpeg preloads a library that makes its SRT socket linger | The C++ tests no longer cover the unmodified ffmpeg of the documented command, which can exit without a clean close |
| `BusyEdgeCoalescesUntilItHasSpareTime` sets 105 ms; `LogFixture` sets `small_commit_interval` to zero | As strict as before, but they no longer test the defaults |
| The profile `sentences` forbids stalls only under `churn` | Gaps after a lost quorum have no bound for delayed outputs. Section 3 of the guarantees promises 2 s without that exception |

### Review of the suspension checker

It checks the order, the 10 s before an end and the 70% share, and reports suspended channels and seconds. These cases passed it, of which [the second and the last still do](bug-suspension-checker-holes.md):

- Without a `starve` fault, it checks only the order. If killed nodes permit ends at all, the lowest 116 of 120 channels may end at once.
- The control run uses the same product. If it suspends one channel, the 70% check passes.
- One unit that is 500 ms late, in any channel, justifies a suspension. The guarantees name 1 to 1.6 s.
- A lower channel counts for the order only if it has always used all of the starved nodes of the higher one, so a move can exempt it.

### Review of sentence stages and commit spacing

Reading 8f7ebfa, 82cb63f and 46b54df found no lost unit and no break of a released format: the new fields travel in extensions, which are omitted at their defaults.
One narrow case was not reproduced. A hedge's candidate may take over after its first position if the stage is slow to start, and the holder completes a sentence and
disconnects within one tick. Its results may then repeat or omit speech, without a mark.

## The repetition on commit 199f35f

One cluster ran at a time, beside a CI run, at a load average of 18 to 69 on 32 cores. No failed run was repeated.

| Scenario | Seeds | Result |
| --- | --- | --- |
| `--failover --credentials` | 13309 | No violation in 29 confirmed parameter changes. 7a2a44a addresses the lost change above; the seed does not determine that race, so one pass is weak evidence |
| `--media --round-count 0` | 1, twice | No violation |
| Default | 13401 | No violation; at most 178 ms after a processor fault |
| `--failover` | 13403 | No violation in 25 confirmed parameter changes; 259 ms after a processor fault |
| `--shortage` | 13402 | **Eight `stall` violations: added delays of 2.12 to 2.41 s in four of ten channels,** including the two highest. No other violation; longest gap of 582 ms |

**The added delay (open).** All three disks were limited to 40% of the required bandwidth. After 2.08 s, the two channels that were traced had 1.2 to 1.4 s
of unacknowledged units, no channel was suspended yet, and a merger that led four channels paused for 1.25 s. The first suspensions came 2.53 s after the limit,
and seven channels were suspended by 3.03 s, too late for the units already queued. Section 5 of the guarantees lists this case, a node failure during an overload,
as a known violation. The contributions of the pause and of the machine's load were not separated.
