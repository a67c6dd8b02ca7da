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
