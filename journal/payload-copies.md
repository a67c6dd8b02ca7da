# Two payload copies

## Problem

Every entry went to two followers and onto three disks. Replication was 40% of the bytes between nodes, all of them across zones, and at full size each machine's network was the limit. A commit needs only two disks.

## Options

| Option | Verdict |
| --- | --- |
| Headers on all voters, payloads on two | Designed and modelled (`models/payloads.pml`, deleted by commit 2801465a), not built. It needs records without payloads, a new stored format, a fetch by hash, and a rule by which voters deny a payload before a new leader may discard its entry. The third voter still gets and writes 410 headers a second |
| **A standby that skips** | Built. A follower could already skip to a committed index, which equals a series of appends for elections. The standby does so four times a second, and stores nothing else. No header exists without its payload, so the denial rule, the new format and a change of the log audit are all unnecessary |
| Five voters | See below |

The [architecture](../docs/architecture.md#the-channel-log) describes the result. What the standby gives up: when both holders fail, it cannot name the entries that they had. The takeover then has no survivor, the
rings replay the units, and the processors compute the results again.

## Measurements

All are simulated, with the simulator's CPU costs, except the last paragraph. Ranges are over three seeds, and over two in the second table.

| `dense_tls` at an eighth of its channels, times eight | Three copies | Two copies | Target |
| --- | --- | --- | --- |
| Gbit/s between nodes; across zones, before the placement by home zones | 11.3; 7.7 | 8.9; 5.3 | |
| The same after it | 10.5; 5.8 | 8.3 to 8.4; 3.7 to 3.9 | 7.5; 3.5 |
| Merger cores, as simulated | 3.85 | 3.15 | |
| Added delay p50; p99, in ms | 4.1; 10 to 13 | 4.2; 13 to 15 | |
| Longest gap, in ms | 133 to 312 | 133 to 487 | 500 |

| `double_failure` on nine mergers | Three voters, two copies | Three voters, three copies | Five voters, three copies |
| --- | --- | --- | --- |
| Mbit/s between nodes; across zones | 592; 371 | 726; 505 | 745; 517 |
| Merger cores | 0.78 | 0.84 | 0.88 |
| Added delay p50, in ms | 2.9 | 2.9 | 3.95 |
| Longest gap if a channel lost two voters, in ms | 457 | 269 | 108 to 130 |

Five voters were `replication_factor = 5`, with two standbys, and are not selectable. They survive two failures by an election, but a commit needs three replicas, so they need three copies: 26% more bytes and
a slower commit. Five voters with two copies would need the headers, which were not built. Bytes are the limit at full size, and a takeover stays within 500 ms, so the default is three voters with two copies.

On real processes, `dense_tls` with its faults had 8.1 Gbit/s between nodes and 3.6 to 3.7 across zones, in three runs that included other changes. Release 0.4.0 had 10.2 and 7.0.

## What went wrong on the way

| Observation | Cause | Change, and its own effect |
| --- | --- | --- |
| Foreseen: an election after a substitution would need a copy of the head | The substitute has the last entries and no head, and the holder the reverse | The substitute answers a pre-vote with its entries: one round trip instead of 1 to 3 MB |
| After a merger's failure, disks at 75% suspended channels, although they wrote less than with three copies | With three copies, commits avoid the disk that reads history. With two they wait, and the lateness starts substitutions on the other busy disks | See the next four rows |
| | The head was read from the disk | It comes from the cache. Not enough |
| | Learners substituted, although they commit nothing | Only voters do. Not enough |
| | A chunk of 256 KiB took a quarter of a second of the disk | Chunks start at an eighth, and grow with the window. No suspension in that run |
| | A new leader fetched its history without any limit | It yields too, and all history pauses after 100 ms of unbroken disk delay |
| Wrong guess: substitutions caused that overload | | Without substitutes on saturated disks it was worse, because they had spread the load |
| Wrong guess: history should pause whenever a disk lacks bandwidth | A chunk itself raises that signal | The copy fell to one chunk a second, and a drain never finished |
| A backlog after a pause made standbys copy the head | A holder that lagged counted as failed | Only 500 ms without progress does |
| On saturated links (`beyond_network`), the p99 was 190 to 290 ms, and 120 with three copies | Substitutes queued on the leader's full link | None starts for a merely slow holder while that link has a queue: 135 to 165 ms |
| Two of three runs of `audit.cluster` lost units that both holders had | They crashed just after the publisher had changed its session and its ingest. No ring had those units, and an archive lacks its last second after a restart | For 5 s after such a change, the standby stores the head: five of five runs passed |
| Found while modelling: both followers could delete their entries | The leader trusted a reply from before the deletion | A follower that gets entries again counts as incomplete until it replies |

## Not solved

- The failure of both holders loses the earlier output until one of them returns. That is a third of all double failures.
- A takeover without a survivor sends the replay over one link, to the holder and often to a substitute. On 6 MB/s, seed 73 of `double_failures` stalls for over 2 s, as it does with three copies when all three fail.
- A restarted holder serves its archive only up to the commit index in its last checkpoint. If the ring is lost in the same instant as both holders, the rest stays unreadable.
- A handover to the standby copies the history, 35 MB for a minute of a 2.5 Mbit/s channel. A leader could fetch it only when a viewer asks.
- With two zones, a substitute can be in the leader's zone.
- The rest of the bytes between nodes are the five crossings that the roles need, the second copy of sources and results, and duplicates.
