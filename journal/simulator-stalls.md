# The stalls and losses of repeated takeovers

After [the first round](simulator-failures.md), about 1 in 100 runs of `double_failures` still stalled, and `shortages_and_faults` still lost units. A stall that occurs once in 300 runs of 1.3 CPU s each is
expensive to find, so the search used a local limit of 1.5 s, and only the runs with 15 s of retention. Each fix has a test, and all but the two marked * were seen to fail without it.

## Fixed

| Symptom | Cause | Rule |
| --- | --- | --- |
| A gap of 2.3 s without a survivor | The live feed's first bundle had no packet or caption, so the splice searched one bundle back. That was a deferred frame, and waited for all payloads | No earlier bundle has a unit over 40 ms after the first frame |
| 1.6 s in a channel without audio | A viewer without a caption splices from the cut, and so reads the deferred frames | Such a channel has no captions |
| 2.1 to 5.1 s when a holder restarts at once | The standby led, because the holder's links were not known yet. It fetched the head for over 1 s, which counted as a failed takeover, and the next leader fetched it again | The most current holder leads, and gets 2 s to read its disk |
| 3.5 s with a stage of 2.5 s | The leader changed just after the replay. Its successor dated the waiting units by the fastest track, but gave the slow track its whole delay from that date | An inherited delay is at most the unit's assumed age |
| 2.2 s at the second double failure | The previous repair had made the network busy 9 s earlier, so the probe waited 750 ms more. The ingest gave up on the channel 100 ms before that ended, and the next one measured the stall anew | A congestion counts for 5 s. The ingest waits for 1.25 s |
| `needless_cut` in `churn` | A new leader changes the placement's version, so a voter that had been replaced seconds ago counted again. The needless takeover then excluded the spare mergers from the next repair | Only a change of the voters unsettles them |
| `needless_loss` | A new coordinator listed a starved holder as silent, and the recovery leader, which heard it, did not wait | A responsive link outranks that list |
| `early_release` by 45 ms | Pairing hid the 100 ms between two sessions, so the edge took the step for a publisher that catches up | The packets show the step too |
| `unannounced_loss` of captions * | The client kept one range until the first caption, and a second loss replaced it | It keeps all |
| `missing_unit` * | An empty log restored a session that had no acknowledged unit, so the range of its predecessor had no end | The session's first unit ends it |
| A repeated caption | The viewer came from a generation that the ingest had missed, so its timestamps were beyond the cut's bound, and another edge did not resume its splice | Near a cut, every viewer resumes it |
| `rejected_unit_delivered` | After a reconnect, a suspension discarded units that the earlier connection had forwarded. A later cut adopted that leader's log | An ingest remembers what it has forwarded. This is only a part: see below |

One check was wrong. `stalled_recovery` excused a channel that a suspension had ended before the last fault, but not one that it ended 0.6 s later. It now accepts 2 s, as the benchmark's check of a shortage does. No stall is exempted.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| After a cut, every leader should assume no delay until the track's first grant | That fixed the gap, but each handover then restarted the slow stage's catching up, and a channel stayed in fallback for 20 s |
| An ingest that acknowledges units in `PublishAccepted` does not hold them, so one `needless_loss` is the checker's error | The lost frames came later, and the ingest had them. They depended on a keyframe that nobody had |
| One real run of `lagging_quorum` stalled a channel for 14 s, so the simulator will too | It did not in 170 runs with noise and starvation. The acknowledgements had stopped too, and resumed when the load ended. That fits a stream which `SendQueue` skips as stalled, but no path into that state was found |

## Rates

| Profile | 2,000 new seeds, before the fixes of captions, audio and restored sessions above |
| --- | --- |
| `double_failures` | 5 stalls of 2.1 to 2.7 s |
| `sentences` | 4 stalls, 3 `needless_cut`, 1 `needless_suspension` |
| `shortages_and_faults` | 19 `missing_history`, 2 `missing_unit`, 1 `duplicate_unit`. Each has a fix now; that of one `missing_unit` is inferred from its log |

A second batch with those fixes was stopped after about half. It had 4 stalls in `double_failures`, of which one of 10.5 s is not traced; 2 stalls and 2 `needless_cut` in `sentences`; and 3 `needless_loss` and 1 `rejected_unit_delivered`.

## Not fixed

| Failure | Cause | Why it stays |
| --- | --- | --- |
| Most remaining stalls, of 2.0 to 2.7 s | A stage with 2.5 s of latency leaves 4 to 5 s of video undelivered. At 2.4 Mbit/s, the new leader receives 1.5 MB and sends it to two followers, a processor and two edges, on a link of 6 MB/s | That takes 1.3 s after the takeover. Delaying the third copy would save a fifth of it |
| 4.8 s with a survivor that is 8 s behind | Its replay has no deferral | An edge that still caches the shared bundles would read through the deferred frames, so the edge would have to skip them too |
| `needless_cut` in `sentences` | A sentence stage lengthens the head. A learner gets it at about 1.2 MB/s, and the next merger fails 3 s after the first | Nothing is lost, and the limit protects live commits |
| Gaps of 2 to 3.3 s in `sentences` | A viewer changes its edge while a new leader lacks the delayed bundles, or both edges of a partition report that they are cut off | Traced only that far |
| `late_resume` by up to 100 ms | Two handovers in a failed pool each restart a part of the deadline. Or two stages of 2.5 s in a chain release a burst after a fallback | 2 of 20,000 runs |
| `needless_loss` | Frames whose keyframe is lost; a substitute's fragment without any holder; a longer log that returns after a later generation is established | All are announced |
| `rejected_unit_delivered` | Another ingest does not know what the first has forwarded | The leader would have to cut its log by the publisher's outcomes before it releases a bundle |
