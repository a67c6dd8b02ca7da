# Overload

The sections up to "Still failing at 95c0272" describe the load shedder, which [suspension](#suspension-at-the-ingest) has replaced.

## Problem

Admission trusted configured limits and a load report per second. A burst of 300 starts passed before the first report, and
live channels on mergers with a tenth of a core fell 17 to 24 s behind. Ingests were not measured at all.

## The measurement

Utilization cannot decide: a loop fills its core with small batches long before it is overloaded. The time for which events
wait can. It is 0.1 to 0.5 ms at 40% utilization, and reaches its cap of 40 ms within a second of starvation.

`starved_mergers`, one run each on a contended machine unless noted:

| Limit and growth | Admitted | Result |
| --- | --- | --- |
| 20 ms, linear in the headroom | 62 | Passed, added delay p99 1.45 s |
| 15 ms, linear | 48 | Collapsed after 15 s; 31 ended |
| 8 ms, quadratic | 27 | Collapsed; 17 ended |
| The same, and a lagging loop suspects its peers later (kept; three runs, own machine) | 33, 37, 34 | p99 0.67 and 0.56 s; the run with 427 s of CPU steal ended 25 |

The wrong guess was that a lower limit alone would do. A collapse begins with elections after false alarms, whose cost
causes the next ones.

## Ending channels

A backlog on a node does not prove a lack of capacity: after any outage, nodes are saturated while channels catch up. So
ingests report each delayed channel's acknowledged timestamp, and only channels that keep losing time count. The first rule
also counted one full disk beside a failed merger, and ended channels in 2 of 10,000 simulator seeds.

`capacity_loss` leaves three mergers a quarter of the CPU time that 120 channels use. It still fails its 2 s limit:

| Variant | First end after | Longest gap |
| --- | --- | --- |
| 1 MiB read per link and iteration | 14 s: no load report for 10 s | 10 to 12 s |
| The read limit shrinks to 8 KiB, and channels that stand still count | 3.5 s | 8 to 9 s; 110 to 116 ended |
| It shrinks to 128 KiB (kept: 8 KiB per iteration can starve the input by itself) | 3.5 s | 13 s, one run |
| Disk reads also wait 100 ms (dropped: it could slow a restart as much) | | 7 s, one run |

## Pacing the input

In those runs commits stopped instead of slowing. A profile and the logs showed no elections at first, but this:

1. An iteration took 0.3 to 0.7 s, so edges and ingests judged themselves cut off and moved their clients.
2. The resulting replays read the disk, which took 45% of the mergers' CPU time, two thirds of it in prefetching.
3. Leaders read units faster than followers read entries, and acknowledgements queued behind those entries.

Now a merger announces its lag, and its backlog waits in the ingests. All runs were on a contended machine:

| Step | `capacity_loss` |
| --- | --- |
| Ingests send what the merger reads in 0.2 s, oldest channel first | No change: clients still moved |
| The merger announces its lag during a long iteration, and its peers wait longer | No client moved, but entries still queued |
| It grants more only once it has read all links | One run kept 20 channels at 1.2 s of delay. In four, clients moved before the first announcement: 5 to 10 s |
| A node that still hears another peer does not advise a move at the first suspicion | No client moved in two runs. One kept 30 channels at 1.2 s from the first second and ended 97; at a load average of 100, the other stalled 3 s and ended 108 |

Strict priority turned a deficit of 1 s in `starved_mergers` into a stall of 4 s for the newest channels, so channels share
equally until one is 1 s behind. That scenario still failed once, with a gap of 4.5 s at a load average of 100.

Ending channels 1.5 s behind ended 906 of 2,000 during CPU steal. Waiting for 15 s avoided that, and broke the promise.

## Ending channels in time

A shortage that lasts cannot be told from one that is about to end, so the rule is a deadline: channels end when they are about
to be late. What can be told apart is a shortage from a pause or a failover. A loop compares its thread's CPU time with its busy
time, and a log detects commits whose duration follows their size. `capacity_loss` leaves about a tenth of the CPU time.

| Step | Result, one run each on a contended machine |
| --- | --- |
| End on three such reports; pace each stream by its acknowledgements, which also covers followers and disks | Gap of 3.9 s. Elections, moved clients and replays took the CPU time |
| Hold back further ends while the first take effect; mergers tell each other that they overrun; a node probes the coordinator before it judges itself cut off | Passed: gap 0.8 s, 108 ended |
| Starved ingests | 307 publishers hedged between the two. With `ServerBusy`, 18 |
| 32 KiB instead of 128 KiB per read on a busy ingest (dropped) | Shorter iterations but less capacity: `starved_ingests` ended 67 to 86 channels |
| Three of six mergers starved | Moves alone gave 3.6 s of delay. With a new incarnation for a channel whose backlog reaches 0.7 s, under 2 s |
| Move three quarters of a starved merger's work at once | In `starved_mergers`, 120 to 185 leader changes gathered 32 of 34 channels on one merger. A merger that was starved in the last 10 s now gets none |
| Judge by the mean lag (dropped) | It can hide a few channels that are far behind; the slowest tenth decides now |

At `6213a38`, `capacity_loss` cut to 18 s passed three of three runs on an otherwise lightly loaded machine, with gaps of 1.0 to 1.2 s. On a
contended one, where the same quota does a half to a third of the work, it failed most runs, with up to 5.4 s of delay: the units in flight and
the ends themselves take seconds. `ingest_capacity_loss` fails in most runs that end channels. `disk_capacity_loss` failed four of six runs
beside other scenarios on that machine, and none of its last four on the contended one.

Priority by age is used only without a coordinator. With one, it would make the newest survivor wait while the others catch up.
The price of the deadline is that a second of heavy CPU steal on a full cluster ends channels.

## Work that moved onto starved nodes

A starved ingest first misses a heartbeat and only then announces that it is busy, so all 120 publishers hedged to the other starved ingest
and resent their backlogs: throughput fell to 7%. A busy ingest now refuses the first request to resume a channel. In five runs of
`ingest_capacity_loss` at load averages of 59 to 111, one had a channel over the limit, at 2.4 s. Three ended no channel, because they had admitted only 54 to 87.
With half that quota an iteration takes a second, publishers time out, and the delay reaches 8 s.

An evacuated merger looked idle and led the fewest channels, so it got the successors, which then stayed up to 3.5 s late for 10 s. It is now the
last choice until its shortage is 10 s old. Side by side at a load average of 130 on 32 cores, `partial_capacity_loss` cut to 60 channels had 119 to 169
stall violations before and 0 to 36 after, in four runs of which one passed. It has not run on an idle machine since.

## Disks that fill while the logs are short

A replica expires entries only up to the keyframe before its second latest checkpoint, and writes the next checkpoint only after
more entries. A log smaller than that, about 4 s of its channels, stayed full forever: two channels of 20 Mbit/s in 80 MiB stalled at 13 s.
Ending channels once they lag is too late here, because an ended channel holds its space for 3 s more. The coordinator therefore compares
reservations with the size of each log, and ends the newest at once. `disk_space_loss` then has a longest gap of 46 ms.
With twelve such channels the logs fill first, and recover after 2.5 s.

## Slow disks

Waiting 2.5 s for a slow disk gave `slow_disks` 2.4 s of added delay. Moving at the first 0.5 s sync, and syncing two
segments at once, gave gaps of 1.0, 1.0 and 1.8 s. A report holds the shortest sync of its interval, so that copying history
does not make the receiving disk look slow.
On a simulated disk of 1 MB/s one chunk outlasts the interval, and replicas kept moving; a merger that copies history now gets 250 ms more.

## Still failing at 95c0272

On an idle machine, `starved_ingests`, `capacity_loss` and `disk_capacity_loss` each passed once at 7b4cf45 and failed at 95c0272.
They are unchanged, and out of CTest until the product passes them.

| Scenario | Result |
| --- | --- |
| `starved_ingests` | Admission holds at 48 channels until 15 s, then reaches 100 to 175 within 10 s, and the newest end. Most runs failed; all but the first ran four at a time |
| `capacity_loss` | No output for 2.6 s from the fault on; all channels but one end |
| `disk_capacity_loss` | A channel is 2.27 s late |

Neither turning `Reachability` off nor growing a recently starved node by a quarter instead of doubling it helped `starved_ingests`.
Nor did refusing the starts of a disconnected ingest. b796b7f, before fe319cd, also failed 4 of 4, so the earlier pass was probably luck.
The likely cause, not traced, is that an ingest's queueing delay stays low until its CPU quota is exhausted. The other two are not bisected.

## Suspension at the ingest

The shedder acted once, irreversibly, and from a coordinator two reports away. Now each ingest measures two things per channel: the age of its
oldest unacknowledged unit, and the speed at which that age grows. The added delay at viewers proved nearly equal to that age (1.43 s against
1.46 s), because processing overlaps the commit. After a decrease the age grows for as long as the units in flight take, so the length of
that queue decides how late the decision may come. `short_shortages` builds 1.2 s of backlog, which leaves a window of 1.3 to 1.6 s.

All figures are single runs on 8 cores of a machine with a load average of 50 to 150, so they show effects and not their sizes.

| Step | Result |
| --- | --- |
| The draft: strict priority from 0.8 s of backlog | `capacity_loss` passed. `short_shortages` suspended 12: priority makes the lowest late sooner than sharing does |
| Oldest unit first throughout | Still suspended. Batches of 16 units put some channels 200 ms ahead, and so others as far behind |
| Batches of 4 on a limited disk | 0.5 s without any acknowledgement: six queues each measured an idle disk, and each took all of it |
| The limit grows by a quarter per round trip | `short_shortages` passed, with a gap of 0.36 s instead of 0.8 to 1.4 s. `disk_capacity_loss` fell from 2.1 to 1.6 s |
| A floor of 8 units in flight (dropped for CPU) | A starved loop takes 200 ms for any commit, so the limit collapsed and one channel ran at 0.6 of real time |
| Report discarded units every 2 s (dropped) | 110 commits at once made the survivors late again. Now one per 8 MiB |
| Double the cutoff every 0.5 s while the disk reports no limit (dropped) | A step shows only at the next keyframes, so 113 of 120 resumed onto room for 30. Now it doubles only after 3 s of small steps, and a failed step returns to the last carried cutoff |
| Halve again when the lateness passes 1.7 s (dropped) | It fired while the first decrease still drained, and kept 12 of 30. Now it needs lost time after the drain |
| Round the kept count to the nearest | With 6 channels it kept exactly the capacity, and they stayed 1.3 s late. Rounding down costs the 70% of a control run in some small seeds |
| No lead time while other mergers have room; successors avoid a merger with one bad report | `partial_capacity_loss` went from 96 suspensions to none in two runs, and had 2 and 7 in two runs before the second change |
| An overloaded ingest reads 200 ms per connection and iteration (dropped for 400 ms) | Reading everything made each iteration longer than the last, and simulated channels 10 s late. 200 ms halved the real throughput |
| Ignore channels whose quorum needs a merger that returned within 6 s | `lagging_quorum` went from 108 suspensions to none |

Three bugs appeared on the way. A new leader rejected the resuming keyframe as a timestamp jump. A publisher that reconnected escaped its suspension.
And a disk's flag expired during a commit of over 1 s, after which its channels counted as stalled and gave no samples, so that all resumed 8 s late.

### Ten runs each

Each run had an idle machine of 8 slower cores. They predate the fix of the disk's flag and the two changes below.

| Scenario | Passed | The others |
| --- | --- | --- |
| `starved_ingests` | 10 | |
| `disk_capacity_loss`, `repair_on_busy_disks` | 9 each | |
| `short_shortages` | 6 | 15 of 20 suspended in the last 0.1 s, at 1.4 s of delay. The lead time is 0.1 to 0.17 s shorter since |
| `starved_mergers` | 2 | 14 to 18 were admitted, which these mergers do not carry; the first 24 starts need no measurement |
| `partial_capacity_loss` | 0 | 12 to 82 suspended |
| `capacity_loss` | 0 | 1 to 9 survivors, gaps of 2 to 6 s |
| `ingest_capacity_loss` | 0 | Up to 17 s late, and some units rejected as `late`. The likely cause of the former, since changed but not measured, is that a channel resumed inside its unread backlog |

### What still fails

- **`capacity_loss`.** When the quota starts, about 200 ms of load is already admitted: 150 ms of results at the processors, and what is sent until
  the first announcement. At a tenth of the needed CPU time that takes under 1.5 s, and two early runs kept the limit. With the machine busier the same quota carried 4 to 6 of
  120 channels, the first acknowledgement took 1.6 to 2.3 s, and channels were 2.2 to 3.2 s late. A third of the merger's samples were the stops and
  restarts of its threads. Whether the later runs were also slower because of a change is not bisected. No rule at the ingest can shorten admitted
  work; the leader would have to serve results in the order of channels.
- **`simulate --profile shortages`** fails 13 of its first 48 seeds: four mergers whose disks all lack bandwidth and between which replicas move, survivors
  at 50 to 69% of a control run with under ten channels, and suspensions of 13 to 19 s on disks that report no limit.
- **A failure during an overload.** In the audit, a pause of the only healthy merger beside two slow disks made the highest channel 4.5 s late, and the
  ingests disagreed about the cutoff for 5 s.
- **`ingest_capacity_loss`** suspends nothing on a fast machine, where 0.03 cores carry 60 channels in large batches, so it misses its expected ends.
- The coordinator's `load_history`, `merger_fitness` and `start_pacing` remain, with their own thresholds, and so do the separate flags of `MergerLag`.

### Attempts after 15c7330, none of them on main

`simulate` stops after about 20 failed seeds, which made the first comparisons look equal. The table counts all of seeds 1 to 192 of
`--profile shortages`, run six at a time. Any change alters every later event of a run, so a difference of a few seeds proves little.

| Change | Failed | Stalls | Needless suspensions |
| --- | --- | --- | --- |
| None | 34 | 19 | 15 |
| A: work leaves an overloaded merger only if two mergers have idle time, not one | 30 | 15 | 15 |
| B: no work leaves a merger with a recent shortage while all others have one too, or a disk delay | 31 | 16 | 15 |
| B and C: a decrease keeps `min(0.85 * capacity + 0.75, capacity)` channels, rounded down | 28 | 19 | 9 |
| A, B and C | 22 | 11 | 11 |
| B, C, and no second decrease until 333 ms after the first has drained | 28 | 19 | 9 |
| A, C and D: on a limited disk, decide at 1.7 s of lateness, or at 1.9 s with the time in flight | 26 | 16 | 9 |
| B, C, D, and a first raise that follows from the mean speed of the catch-up | 26 | 18 | 8 |
| A, C, D and E: a disk that lacks bandwidth gets the load limit of an overloaded merger, and is not evacuated as a slow disk | 22 | 12 | 10 |
| The same, and pacing continues after a merger's flags clear, until the backlog is gone | 24 | 14 | 10 |

A, C and E without D is the next candidate, because E merges two rules. That combination has not been built or tested.

- **Moves between equally limited mergers** precede the stalls of seeds 17, 32, 37, 69 and 80. The rule for slow disks evacuates a merger
  without asking whether another has room, and one merger that looks idle is enough for the load limit.
- **Seed 22** falls from 7 channels to 4, 3 and 1 within 1.2 s, while its time in flight grows from 0.4 to 0.9 s. The suspect was the floor of
  32 units in flight per channel, which starts with a cutoff. Halving it left 20 failures in 96 seeds, as before, and removing it gave 20 in 85.
- **No successor for a backlog without spare mergers** gave 21 failures in 85 seeds.
- **`short_shortages`** passed one of three real runs on a shared machine. Its disks carry about 0.4 of the load, so the lateness reaches 1.4 s, against
  a threshold of 1.6 s less the lead time. In one failed run the channels had not all resumed before the next shortage, and each later one suspended again.
  With A, C and D it passed three of three, but `disk_capacity_loss` failed both of its runs, with just over 2 s of delay. D is the likely cause of both
  results, so a later decision only trades one scenario for the other.
- **`partial_capacity_loss`** passed one real run unchanged, and fails 3 of 12 simulated seeds. In seed 8 the first successors start 1.3 s after the fault, and
  the channels that stay behind reach the threshold. Seeds 3 to 8 were repeated with three changes, in runs that a timeout ended early.
  Requesting a successor by lateness instead of deferred time still suspended in one seed and stalled in another. Waiting 300 ms longer while mergers
  have room replaced the suspensions by a stall of 2.02 s. Counting a merger that merely lags as spare changed nothing.
- **`slow_disks`** failed one run without any of these changes, at a load average of about 95.
- **`lagging_quorum`** failed there too, with 121 needless suspensions and 18 refusals.

## The pacing caused the shortages that it measured

A trace of every update of the cutoff showed 700 ms of backlog before any fault, with units in flight for only 10 to 30 ms. The mergers merely lagged,
and the ingest's own limit was the bottleneck. Four causes of needless suspensions came out of such traces:

1. Each acknowledgement set the limit from the count in flight when its unit was sent. The first unit of every burst therefore reset the limit. With a commit
   latency near the target, the limit fell to its floor of 32 units, where it also started. Now each acknowledgement changes the limit by
   `target / delay - 1`, the limit starts at what is in flight, and the target depends on the announcement.
2. After a pause of the ingest, all units of the burst have one arrival time. Their lateness grew with real time while they passed faster than
   real time, which read as a speed of 0. The speed now also counts acknowledged source time.
3. The channels of a paused leader counted as samples of its lagging followers, whose other channels showed progress. The meter was not reset
   either when a new leader answered between two updates. This suspended up to 137 channels at the pause of `lagging_quorum`.
4. At a speed of 0.1 the lead time was 0.7 s, so any of these suspended nine tenths of the channels at 0.9 s of lateness.

`TransientStallTest` covers pauses, disk stalls and slow syncs. The old code fails only its pauses of the whole machine for 1.4 and 1.8 s. Two attempts to reproduce
the missed reset in the simulator passed without the fix, so that has no test. The suspensions in `steady` and `all_channels` were not traced.

Real runs shared three to six cores with one or two other runs, at load averages of 20 to 150. They show effects and not their sizes.

| Step | Failed `shortages` seeds | Real runs |
| --- | --- | --- |
| f78fa40 | 34 of 192 | `capacity_loss` passed 2 of 2, `disk_capacity_loss` 1 of 1, and `short_shortages` 0 of 1 |
| Batches in source time, and faster growth of the limit | 31 of 192 | |
| The same, with the whole burst in the old estimate (dropped) | 42 of 192 | |
| Candidate C, speeds that include the latest channels, no cost of suspensions on a disk | 27 of 192 | `short_shortages` passed from here on |
| The new limit, with a target of 120 ms | 22 of 192 | The limit still collapsed in the simulator at a commit latency of 100 ms, so a loop gets 250 ms or more |
| No decrease while the delay is far below the target (dropped) | No change | The limit oscillates, and each trough delayed the decision by 0.2 s: 2.04 s in `disk_capacity_loss` |
| 1dcba58, a change of the coordinator, with the old ingest | 22 of 192 | |
| 1dcba58 with the new limit and speed | 12 of 192 | |
| A floor of 333 ms in flight under a cutoff (dropped) | | Disk commits took 0.5 s after the decrease, and channels were 2 s late |
| A lead time that barely depends on the speed (dropped) | 23 of 384 | Survivors of `capacity_loss` peaked at 1.5 to 2.1 s |
| A leader counts as paused after any gap of 250 ms (dropped) | | In seed 360 a slow leader always had such gaps, and its channel was 6 s late |
| 38ddc53, which also raises by 15% instead of 7.5% | 14 of 192 | See below |

Ten of those 14 are needless suspensions, and four are stalls, of which f78fa40 had 25.

| Scenario at 38ddc53 | Passed | The others |
| --- | --- | --- |
| `short_shortages` | 4 of 4 | Its p99.9 of 1.27 to 1.37 s is close to the threshold of 1.5 s |
| `disk_capacity_loss` | 4 of 6 | 2.003 and about 2.45 s late. The second was not traced. Disks now decide 0.1 to 0.4 s later, so the earlier trade between these two scenarios remains |
| `capacity_loss` | 1 of 5 | Three kept 15 to 18 channels, under 70% of the control run. One was 3 s late |
| `repair_on_busy_disks` | 0 of 5 | No violation or suspension, but a p99 of 189 to 530 ms against 150. In one earlier trace, a merger limited 31 of the 32 channels |
| `ingest_capacity_loss` | 0 of 4 | Three had no violation, but ended no channel, which the scenario expects. One kept too few |

`lagging_quorum` suspended nothing at its pause in eight runs, but most of them admitted only a part of the channels on so few cores.

### Three seeds of `shortages_and_faults`

Three of 900 seeds failed after these changes, and none at 1dcba58. Both causes were older, and neither lost or repeated a unit.

- In seed 183, an ingest ended a suspended channel, and the publisher switched ingests before the end was committed. The leader discarded the reason when the
  input was opened again, so the publisher got `channel_ended`. The leader now answers with `capacity_exhausted` and the reason that it reports to the coordinator.
- In seeds 227 and 559, the simulator's check was wrong. Faults had delayed the start of a channel with `may_be_refused`, which was then refused 2.6 and 1.0 s after a
  slow disk had recovered, within the load signal's window of 3 s. The check accepted that refusal only before the last fault ended, and otherwise waited for output.

### Still open

- The lateness grows by 0.1 to 0.5 s after a decrease. Serving survivors first at the leader was not built: the suspension notices have the same
  2 s deadline, so it would only reorder the same work. Cheaper suspended channels and ends might help the survivor count instead.
- A publisher that switches to an overloaded ingest brings a backlog that `ArrivalClock` does not see. Viewers were 3.2 s late at a measured 1.4 s.
- In one seed, a channel that its ingest had suspended continued in a new incarnation and was 10 s late, probably with its unread backlog.
- A suspension lasts 12 to 15 s in about 1% of the seeds, probably because the merger reports no overload while it carries the others.

## The stalls of `shortages`, by cause

Seeds 1 to 1,000 had 24 stalls. Eighteen were replayed with a trace of the load reports, the moves, every channel's lateness and every decrease. The earlier guess, `evacuate_leader`, explained about a third.

| Cause | Example seeds | Change |
| --- | --- | --- |
| Pacing shortens the syncs, so a limited disk looked fast, and takeovers went round four such disks | 37, 222, 585 | A disk that lacks bandwidth causes a takeover only if it is ineligible. Disks with the same estimated bandwidth are no receivers |
| Leaderships moved to the one fast disk of three, which saves no write and copies heads | 268, 290, 352, 720 | A single receiver counts only for CPU time |
| Each leader had its own queue, so one channel fell 0.8 s behind the others on the same disks, and was then ignored as an outlier | 295 | One queue per set of disks |
| After a decrease, some survivors caught up at three times real time, and filled the disk that later ones needed | 346, 971 | At most 1.3 times under a disk's cutoff |
| A slow drift was cut at 1.5 s, and then grew by 0.3 s more | 712, 1140 | An overload of over 2 s is cut at 1.2 s, and a second decrease comes at 1.4 s instead of 1.6 s |
| A starved ingest took its own iterations for the mergers' delay | 591, 1456 | Its limit covers two iterations |
| All publishers moved to an equally starved ingest, and a suspended one resumed inside its backlog | 147 | Under a cutoff only suspended ones move, and they first discard as much as they were suspended for |
| Avoidance and the rule for busy links moved leaders, because a quota also causes pauses and long round trips | 1495, 1594 | Only an evacuation moves work from such a merger, and a starved loop has no network level |
| The holder's timeout followed a disk that slowed down gradually, so the healthy standby got nothing | 151 | At most 250 ms |

The first three changes left a stall in two of those 18. The table below has the 79 latest seeds of about 2,000, without control runs. Each row adds to the one above.
A difference of two seeds is noise.

| Change | Mean of the longest delay, ms | Over 1,700 | Over 2,000 | Suspended channel seconds per seed |
| --- | --- | --- | --- | --- |
| The first three, and the moves of publishers | 1,701 | 34 | 5 | 27.3 |
| A lasting overload is cut at 1.2 s | 1,548 | 18 | 7 | 28.3 |
| The starved ingest, avoidance, and no single receiver | 1,504 | 16 | 5 | 28.7 |
| Earlier and deeper second decreases (only the earlier ones were kept) | 1,492 | 14 | 3 | 28.7 |
| The limit on catching up, also for CPU time | 1,468 | 12 | 2 | 29.2 |
| At most 90% of the capacity is kept, instead of 97% | 1,445 | 12 | 0 | 29.9 |

Dropped: one queue for CPU shortages too (5 stalls instead of 3); keeping 75% (2 instead of 5, but 7% more suspension); scaling the limit with the survivors (no gain); the limit on catching up for CPU time, which delays the
highest channel of a deep shortage; and no single receiver at all, which leaves a healthy merger idle beside two starved ones. With a single receiver that need not lead as much as its source, 7 of 24 seeds of `starved_mergers` failed instead of 1.

| Seeds, each range run once | Version | Stalls | Needless suspensions | Others |
| --- | --- | --- | --- | --- |
| 1 to 1,000 | Before | 24 | 23 | 1 |
| 3,001 to 4,000 | The last row above, with the limit on catching up only for disks | 1 | 23 | 1 |
| 4,001 to 5,000 | With a single receiver again, and the holder's timeout | 2 | 19 | 1 |
| 700,001 to 701,000 | All but the network level of a starved loop | 3 | 23 | 0 |
| 800,001 to 801,000 | All | 5 | 20 | 1 |

The last five were 2.1 to 2.6 s late and were not traced. Three of them stall identically in the version before.

**Steal time.** A merger that lagged by 5 ms stayed a reason to pace and suspend for as long as its channels were late, whatever made them late. It now announces that it has idle time, and is then neither.
`StealTimeOnCongestedLinksSuspendsNothing` failed at all three durations without that. A zone's loss on 600 nodes then suspended no channel instead of 7, in one run that had other changes too.

### What remains

- **Needless suspensions** did not change. With about four survivors, one channel is 25%, and their holders can share one disk. A starved ingest also decreases twice within a second.
- **A copy or a handover on a limited disk** still delays a channel that is already late (seeds 4425 and 4557).
- **`partial_capacity_loss`** failed 2 of 2 simulated seeds before these changes, with delays of 2.0 to 2.2 s and suspensions, and 5 of 6 after them, with gaps of 2.0 to 3.9 s and no suspension. In the two channels that were
  looked at, commits continued after a starved leader had handed over, but the output did not. The likely cause is that the new leader lacks entries which the old one had committed and not yet output.
- **`beyond_network` on real processes** admits 163 to 181 channels and stalls, against about 111 in the simulator. The likely cause is that its queues show only when a link is full. Nothing suspends channels for the network.

## The gaps of `partial_capacity_loss`

The new leader did lack the entries at its viewers' cursors, and asked the starved holders for them. They answered 99% of the requests without entries: their round trips include their own loop's delay, so the limit on
copies had fallen to its floor of 512 KiB/s on an idle link. A starved merger now serves urgent requests beyond that limit. Simulated seeds 1 to 3 had gaps of 3.0 to 4.9 s before; seeds 1 to 6 now pass, with at most 1.3 s.

Real processes still fail it in two of three runs, both before and after. Alternately on eight cores, the longest gaps were 5.1, 1.6 and 11.9 s before, and 2.4, 1.5 and 1.1 s after, with 60, 0 and 136 stalls against 28, 4 and 0.
One run of each version had `premature_end` violations (4 and 12). A fourth run of the new one had 4 stalls, a gap of 1.7 s and again 12, from takeovers that cut the logs of channels whose mergers were only starved.
These runs are too few to tell whether the change makes such cuts more frequent.

## Admission before the links are full

A trace of each merger's network delay in `beyond_network` confirmed that guess. The links carry about 160 channels. A quarter of the mergers reached 10 ms only beyond that, and since channels have become cheaper,
the simulator admitted about 160 too. The median of the delays rises earlier: on real processes it was under 0.1 ms at 125 channels, 1.3 ms at 149 and 2.8 ms at 163. One real run each, on eight cores without steal:

| Admission closes at | Admitted | Stalls | Added delay, p99 |
| --- | --- | --- | --- |
| 10 ms at a quarter of the mergers (on 16 cores) | 163 | 181 | 10,650 ms |
| Also a smoothed median of 3 ms, less twice the loop's delay | 167 | 26 | 1,792 ms |
| Also a smoothed median of 1 ms, less four times the loop's delay (chosen) | 141, and 146 in a second run | 0 | 57 and 71 ms |

The wrong guess of 3 ms came from a run on busy cores, whose noise had hidden how late the queues begin. So low a limit must not refuse a healthy cluster. The median stayed at zero in `start_burst`, both simulated and
on eight saturated cores, and in the simulated `steady` with noise or with links of 2, 10 and 30 ms. In the records of two runs on 600 nodes, the median of 72 mergers was at most 0.13 ms before the subtraction.
