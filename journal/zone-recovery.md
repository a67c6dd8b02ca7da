# Losing a zone on full links, and getting it back

## The problem

[At full size](full-size.md), the delay was worst after the zone had returned. A leader sends a channel's log to two followers, its units to processors and its output to
edges, and a follower sends almost nothing. So the traffic by sender explained it:

| Phase | Leaderships per surviving merger | Followers per leader | Its traffic |
| --- | --- | --- | --- |
| Before | 1 | 2 | 1 |
| The zone is away | 1.5 | 1 | About 1 |
| Its replicas are repaired, or it returns | 1.5 | 2 | 1.5, and the copies |

The loss itself needs little slack. The repair and the return need it, and the leaderships never went back: rebalancing waited for 15 s and for all history, and then
stopped at a fifth and two channels above the mean, which is 11 of 12 at full size. A leader with one running follower also refused every handover.

## Each change by itself

`zone_loss_many_nodes` with `--noise`, links of 75 Mbit/s instead of 120, and 46 s. The load fills them to 57%. All figures are simulated, for seeds 1, 2 and 3. Runs are chaotic, so only large effects count.

| Change | Added p99, ms | Violations |
| --- | --- | --- |
| Before any | 512, 2,437, 6,308 | 0, 17, 23 |
| None of the next three, but the smaller ones below | 8,110, 1,024, 4,260 | 46, 3, 15 |
| Leaderships leave busy links, and are spread during an outage | 988, 448, 443 | 19, 0, 0 |
| A silent zone is not repaired for 30 s | 568, 540, 3,523 | 0, 0, 12 |
| Heads and history share a limit on bytes | 210, 379, 1,167 | 0, 0, 8 |
| Those three | 221, 265, 338 | 0 |
| Also the probe of a backlog (all) | 230, 177, 296 | 0 |

The longest gaps of the last row are 755, 762 and 1,097 ms, all at the cut. With the zone away for 60 s, repairs stop by themselves at about 80% of the links, and three seeds had no violation.

The smaller changes showed no gain by themselves there: no repair during an outage over a link that was busy, no replacement of a voter that waits for its head, no duplicates on a busy link, and no
replacement of lagging voters by a new coordinator that does not know the outage yet.

## What failed

- **Starting each chunk of history by the network delay.** The signal lags by over 100 ms, so the links stayed 95% full for as long as there was history. The limit on bytes
  halves and then grows slowly. [The earlier objection](repair-budget.md) to such a rate was about disks, which keep their rule.
- **The network delay missed a full link.** With fair queueing, only the busiest one or two links queue, and the lower quartile of all peers stays near zero. Two mergers stayed full for 10 s while others
  had 20% free. A leader now probes the link to a follower that commits wait for. Counting any slow link was rejected on paper: one slow merger would mark all its peers as busy.
- **A handover needed a follower that had caught up,** which a full link prevents. `TakeLeadership` queues behind the entries, so it is enough that they have been sent.
- **Handing over whenever the leader's loop and disk are timely** broke the script `preferred_leader`, rightly. It now also takes a voter that is down, or a busy network.

## Admission

| Change | Result |
| --- | --- |
| Refuse when over a quarter of the mergers are busy, not only when all are. Measured together with the changes above | `beyond_network`, seeds 1 and 2: 117 and 114 of 200 admitted without a violation, against 122 and 120 with 92 and 29 |
| `spare_zones` lowers the share of `--max-kbps` to 60% | Unit test only |
| Steal time from `/proc/stat` excuses a loop's delay | Unit tests only: the host stole nothing at the time. A loop cannot tell steal from a CPU quota, but the kernel can |

After the merge with the one log, two of three seeds of `beyond_network` stalled: the mergers with the fullest links had late round trips, so they were avoided, and their replicas were copied over those links.
A merger whose network was busy is now not avoided, and no replica leaves an avoided merger over a busy link. Two of eight seeds still stalled, because a dozen waiting starts passed in one lull, so starts are paced for 5 s
after the network was busy. That left one of twelve, in which an edge became avoided in a lull and its viewers moved; avoidance now waits for those 5 s too. Seeds 1 to 16 then passed, with 111 channels on average.

Queues show only when links are about 90% full, so measured admission keeps no slack for a zone. That takes `--max-kbps`.

## Three plain rules against the cutoff controller

The rules: 200 ms in flight per channel; the oldest unit first, and by rank from a backlog of 0.8 s; suspend a channel whose oldest unsent unit is too old, and retry after 1, 2 and 4 s. They replaced the controller
for mergers only. The commit "Try three plain rules in place of the mergers' cutoff" has them. `shortages`, seeds 70,001 to 70,100, by each seed's first violation:

| Design | Failed | Stall | Needless suspension | Wrong survivor | Premature end |
| --- | --- | --- | --- | --- | --- |
| The controller (kept) | 5 | 1 | 4 | 0 | 0 |
| The rules, suspending at 1.5 s | 11 | 0 | 1 | 9 | 1 |
| The rules, suspending at 1.2 s | 17 | 0 | 1 | 15 | 1 |

The rules mostly miss one check, the order of priorities. The likely cause, not traced, is that each channel retries by its own backoff, and each ingest decides alone. They were not tuned, nor run on real processes.

## What stands in the way

**The burst at the cut,** before the second round below. `zone_loss_small_links` failed. Its links are three quarters full and not half, because each of up to six edges reads from the leader, and they are 86% full after the cut. One real run each, on a loaded host:

| Links, Mbit/s | Added p99, ms | Violations | Suspended | Longest gap, ms |
| --- | --- | --- | --- | --- |
| 160, without the probe of a backlog | 4,485 | 3,438 | 91 | 5,341 |
| 160 | 1,393 | 617 | 86 | 12,939, of a channel that was ended |
| 200 | 627 | 21 | 0 | 2,884 |

`zone_loss_repeated` has no violation in six seeds, but two have gaps of 1.3 and 1.4 s, against its limit of 1 s. In the one that was traced, the new leader was elected after 0.4 s. The viewer's new edge then subscribed from the last
keyframe, although the viewer needed only later frames, and again at its cursor. Those replays of all moved channels queue on one link. An edge that subscribes once, at the cursor, is the next step.

## The second round

It follows [locality](zones.md#a-home-zone-and-rings) and two payload copies. Simulated, and one seed unless noted.

| Change | Evidence |
| --- | --- |
| Steering with six edges, and a new edge subscribes at the cursor | `zone_loss_small_links` with three copies: 240 violations and a gap of 2,472 ms before, none and 652 ms after. With two copies, two versions had 1,058 and 793 ms |
| A failed first follower becomes the standby, and copies to standbys are paced | On 600 nodes, together with all other changes of that version: 797 violations instead of 3,798, and no collapse at the return |
| A leader that hands over on a full link waits 1 s before it campaigns | `zone_loss_repeated` with noise, 6 seeds: 2 with stalls and a gap of 3,347 ms before; none after, and one gap of 1,075 ms |
| The channels of an overloaded merger get replicas during the wait for a zone | On 600 nodes, 25 channels had ended on one machine while most mergers were idle. Unit test only |
| An edge with other traffic passes viewers on at 75 Mbit/s per channel instead of 250 | On 600 nodes the busiest edge's machine sent twice the mean of such machines. Not measured |
| Replicas stay through a disk stall of about 1 s | On 600 nodes, 41 such stalls had caused 660 membership changes. Unit test only |

- **The election loop was a failed handover.** `TakeLeadership` queued behind the entries, the former leader won again after 200 ms, and each round cost a gap and a resend.
- **`beyond_peak` was never refused,** probably because each link's baseline round trip rose by 0.5 ms a second, as fast as the ramp raised the real one. It now rises by 2% or 0.1 ms every 2 s. A first version also
  let every probe lower it, and then took the jitter of long links for a queue.
- **Standbys that reserved no bandwidth** overloaded slow disks, because all standbys get entries when all disks are slow. They count in full against a disk, and half against `--max-kbps`.
- **Cheaper channels hid a CPU quota.** With two copies, the first 24 channels of `starved_mergers` hardly paused the mergers, 35 more were admitted at once, and 4 of 8 seeds failed. Limiting that step by
  the utilization left 3 of 8. Long iterations in two reports now count as a quota, and 16 of 16 pass.
- **A pause suspended channels** because its delay already exceeded the threshold, so the first lost 100 ms of the catch-up sufficed. That delay is now subtracted for 2 to 4 s.
- **A stage's own burst** no longer starts a hedge if the same processor has answered later units of another track on time. A merger with one track there still hedges. The gain is not measured.

`shortages`, seeds 90,001 to 91,000: 24 stall, 29 suspend too many channels, and 2 fail otherwise. In five of the six stalls that were looked at, leaderships moved between mergers that were all overloaded; the sixth had takeovers.

What remains at the cut are gaps of about 1 s. They were not traced further; history for the new second copies takes a fifth of the links meanwhile.

## The third round

At full size, the cut and the return each added a third to the median machine's traffic for 15 s, and the longest gaps were 2.1 to 3.3 s. Those had separate causes. Figures are simulated with `--noise` and one seed,
unless they name 600 nodes. The [seventh full-size run](full-size.md) had the first three changes together: 36 stalls instead of 355, and no suspension.

| Cause | Change | Its own gain |
| --- | --- | --- |
| Every new holder copied a minute of history as fast as the links allowed | While a zone is silent, and for a minute after, a history of up to a minute expires instead. The new entries form the head | 200 channels of 1 Mbit/s on 24 mergers: 0.5 Gbit of copies at the cut instead of 7.6, and 1.7 in the 25 s after the return instead of 15. The busiest merger sends 143 Mbit/s instead of 718. On 600 nodes, 2.5 Gbit/s in the first 5 s, and none after |
| A client hedged to random addresses, a third of them silent, at 200 to 400 ms plus a backoff each. Among 4,000 viewers, one meets seven in a row | A hedge without a TCP answer after 40 ms is replaced | 3,300 viewers on 36 edges, one zone without power: the longest gap is 759 ms instead of 2,268, with the other changes but on unlimited links |
| An edge kept 75 Mbit/s of each large channel, and its leaves all that they got | It keeps 25, and passes groups directly to one descendant after another | A Monte Carlo model of 105 edges without a zone: the busiest sends 646 Mbit/s instead of 865, and the median 461 instead of 435. On 600 nodes, the busiest machine sent 730 instead of 850 before the cut, and 1,100 instead of 1,200 without the zone |
| Most channels of a leader had the same first follower: three mergers inherited 7 or 8 leaderships each, and four at most one | Successors take turns | At most 6 of 40 instead of 7 or more in a unit test. Not measured by itself in a scenario |
| A cut-off ingest redirected to a random one, possibly in its zone, and each took 0.5 s to give up | It redirects to another zone | That was a gap of 1,955 ms in `zone_loss_small_links`; 893 ms with this and the previous change |
| A cut-off ingest or edge that reached its own zone's replica waited 500 ms before its advice | 250 ms | `zone_loss_repeated`: 12 of 12 seeds pass, with at most 956 ms; before, one of 6 had 1,078 ms |
| A leader with only the head got 32 KiB of history a second on a busy link, while a resuming viewer waited | The last 5 s are outside the budget | Script only. It is the likely cause of a 5.3 s gap on 600 nodes: the edge had the live feed after 2 s, and the viewer stayed in a replay feed |

- **The simulator had hidden the longest gaps.** Its partition leaves clients connected, so they get advice. The fleet's firewall cuts them off too; `power_loss` of a zone reproduces that.
- **Pacing the history at a share of the live traffic** was rejected on paper. It would have slowed the repair after any restart in a cluster of three mergers, for copies that expire before they finish.
- **Deferring every retention** failed `missing_history` in 1 of 400 seeds, rightly. A longer history is copied as before, with its burst. In clusters of four mergers, two ordinary failures looked like a zone, and 1% of `shortages_and_faults` failed the same check, so deferral needs nine mergers.
- **Deferral first tripled the copies after the return:** a former holder got entries until its successor had the history, so appends rose from 600 to 830 Mbit/s. It now stops at the successor's head and keeps its part as a fragment.
  Each substitution leaves a fragment too, and the seventeenth displaced the oldest, so the smallest goes instead.
- **The first quick hedges had ten replacements for each silence.** On 600 nodes, the viewers of one congested load machine then opened a connection every 40 ms. The budget now spans silences, and recent lateness turns it off.
- **Weighing successors in clusters of three and four mergers** made three disk and pause tests fail, by uneven disks. It applies from six mergers on.

**Moved tracks.** On 600 nodes with replacements, about 2,000 tracks moved in 85 s: 1,000 followed their leader into its zone, 700 filled a new or restored processor, and 320 left an avoided one. So they are not balancing noise, but
follow the 48 nodes that became avoided and the replacements. Six of a channel's seven tracks are audio, which replays nothing. They were left as they are.

**What stands in the way.** The p99 from 5 to 10 s after the return was 1.68 times that before the cut, with a limit of 1.5. With the zone away and nothing being copied it is already 1.3 to 1.8 times, because the machines with an edge
send 920 to 1,100 Mbit/s, and viewers return to their home zone only after 15 s. Their mergers could lead less, but nine in ten nodes measure at most 2 ms of network delay then, and no node reports its interface's rate. A zone's return
also starts 600 handovers in 15 s, whose leaders fetched 5 s of history each; they now fetch 2 s, which has not run at that size.

**With the active coordinator in the lost zone,** an edge ignores the mergers' answers to its lookup of a name if they have noticed the silence first, and the viewer waits 500 ms at each such edge. One of four seeds of `zone_loss_small_links` has
a gap of 1,201 ms with such waits. Letting the edge probe the coordinator at each lookup cut the longest gap of 16 seeds of a smaller scenario from 1,119 to 704 ms. It was not kept: `PauseOfTheMachineSuspendsNothing` then failed at 1,800 ms, which was not traced.
