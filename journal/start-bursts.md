# Bursts of new channels

**Problem.** `starved_mergers` passed 2 of 10 runs on machines with slow cores. On 100 machines, one start waited 4.7 s.

| Cause | Change | Effect |
| --- | --- | --- |
| Any node got 24 channels unmeasured, even one that was starved with four | A node that had a shortage in the last 10 s gets eight, and the stricter delay limit applies from there | 7 of 10 on the same kind of machine |
| A channel that has waited for admission arrives with seconds of units, all of the same age. The send queue served the oldest unit first, so the live channels had nothing in flight for 0.7 s. That looked like a node without any capacity, and nearly all were suspended | A stream with units in flight yields to those without | With the quota halved to imitate those machines, runs that admitted channels of the burst went from 1 of 4 to 3 of 3 |
| Starts are admitted in order, and placement chose a stuttering merger that had to report first | Placement prefers mergers that can take a start at once | See [the fleet runs](stuttering-nodes.md#alternating-on-100-machines) |

**A wrong guess** was that the one new channel's lateness decided the suspension, because "the latest tenth does not count" rounded down to none.
Rounding up is kept, but alone it left 3 of 4 runs failing. The trace showed several late channels with no unit in flight, which led to the queue.

**Cost.** The new channel now works off its backlog with what the others leave, so its own delay reached 2.9 s.

**Still failing.** At half the quota, three further runs admitted only the first four channels and had violations; the one that was traced suspended
channels before the burst. The ten runs on slow machines were not repeated after the second change.

**The stricter limit may refuse too early.** One run of `brief_contention` refused 2 of its 20 channels before the contention began, while gaps were already
255 ms. Restoring the lenient limit below 24 channels was tried and dropped: `starved_mergers` then failed six of six parallel runs, against none. `brief_contention`
passed 12 of 12 either way, and [the cause was another](load-signal.md#refusals-without-lasting-evidence).

## 1,000 starts at once

**Problem.** 1,000 small channels beside 50 live ones, on two ingests and six mergers, started at 120 a second. The goal is 2 s for all, and no gap over 400 ms.

**The first guess was the coordinator's CPU time, and it was wrong for this case.** The trace showed it idle. Each ingest and merger had to go from 25 to 525 channels, and its window grew by a quarter per 0.75 s once its loop was 44% busy.
That rule exists for CPU quotas, which utilization cannot tell from a healthy loop that batches. The ratio of the queueing delay to the utilization can: it is half the length of an iteration.

| In the simulator, seed 1, with the run cut to 7 to 11 s | Slowest admission |
| --- | --- |
| Before | 20.7 s; about 100 starts a second, until the run's end starved the rest |
| Waiting starts resume at the awaited load report; five times the channels per step if iterations are short | No gain: an idle node reports a delay of exactly 0, which the rule took for "not measured" |
| Zero counts | 6.1 s; 780 starts in the first 1.8 s |
| The step follows the channels that a node has carried, and its cap is not scaled by the headroom | 1.35 s. An ingest's count lags its starts, so subtracting the unmeasured ones had counted them twice |
| The same, after the simulated work threads were fixed to run between iterations | 1.0 s, a gap of 222 ms, no fallback |

Until that last fix, each version had 19 to 70% fallback. It looked like saturated mergers, but they were 65% busy; with 64 simulated cores per processor it vanished.

**Real processes** passed three of three runs on an idle machine, with gaps of 191, 131 and 112 ms and a p99 of 39 to 47 ms. Release 0.4.0, alternately, needed 9.9 to 10.1 s and had a p99 of 566 to 620 ms.
A busy machine fails. At a load average of 34 to 45 on 28 cores, 321 channels started and the rest were refused for the ingests' CPU, with a gap of 707 ms.
Before the change, at a load average of 65, 109 started, with a gap of 182 ms. The two runs are not comparable, but the longer gap shows the risk: the fast step lets a node that is descheduled later take more than it can carry.
The cap of 575 small channels per core comes from the simulator's costs. `starved_mergers` and `starved_ingests` still pass in simulation.

**The cost of a start** was five passes over the processors, two placements over all mergers, a pass over all links, and a signature over all digests. Starts now share one pass per eighth of the node count, a placement examines
a shortlist, and the signature combines keyed digests by exclusive or. For `simulate_scale --nodes 600 --channels 2000`, with the new signature in both, one run each on a busy machine:

| | Coordinator's CPU time for all starts | Idle cores | Control bytes per node and second, during the starts |
| --- | --- | --- | --- |
| Before | 8.7 s | 0.13 | 41,911 |
| After | 4.7 s | 0.12 | 45,049 |

The rest was not profiled. Every entry was still broadcast then; [subscriptions](subscriptions.md) ended that. The first shortlist gave mergers up to 16 replication peers instead of 12, because it ranked leaders
without placement's tie-break, and so lacked the peers of the leader that placement chose.

**An older fault showed** once starts came a little earlier: `StallOfAllDisksSuspendsNothing` failed at 1.4 and at 1.8 s. In the traced run, two mergers had reported the stall and the third not yet, so leaderships moved to it,
just as the disks resumed. A merger whose disk is nearly as slow now gets none.

## Right after 1,000 ends

`start_burst_after_ends` ends 1,000 channels, and starts 1,000 others 0.5 s later. In the simulator, the slowest start took 11.6 s, and the backlog of the waiting publishers caused a gap of 650 ms and needless takeovers.
An ingest that has just carried 525 channels has had long iterations, so it counted as throttled, and grew from 25 channels by half of its usual step.

A node now remembers the most channels that it has carried in the last 10 s without a shortage, and may return to that count in the fast steps. The second burst then took 1.3 s, with a gap of 243 ms.

**Wrong at first.** The first version compared that peak with the measured count, which dips while an ingest's count lags its starts. Ordinary growth then looked like ended channels. A placement test noticed the other order of starts.

An empty cluster still starts with 24 channels and doubles them about once a second, because a pool's window does not grow with its processors. So 1,000 starts take 4 to 5 s there, at any size.
