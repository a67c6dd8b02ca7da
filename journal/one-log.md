# One log for each broadcast

## Problem

Up to 0.4.0, a channel that lost two mergers forked into a new incarnation, and served the old tail by salvage, last copies and carried units. That mechanism caused 85 of 356 bug files and 18 known issues,
most of those about lost data. Its root was one rule: a unit that was sent to the old log is never logged in the new one.

| Option | Strict for | Source lines, estimated | Verdict |
| --- | --- | --- | --- |
| Successors that overlap, with a splice | One failure | -2,000, +600 | Keeps the chain of incarnations and the last copy |
| **A forced takeover of the same log** | One failure, and two with header-only voters | -4,200, +3,800 | Chosen. Raft, the write-ahead log, leases and the merge stay |
| Sealed segments in etcd | Two, with a coordinator | -7,000, +5,500 | Each leader failure needs etcd, and it still needs a forced takeover |
| The ingest as sequencer | Two, with a coordinator | -18,000, +14,000 | The fewest hops, and by far the largest change |

Only the chosen one was built. [A model](takeover-model.md) corrected the protocol first, and the [architecture](../docs/architecture.md#a-lost-quorum) describes the result. The fork was deleted in the same change.

## Where the code left the plan

| The plan said | What was built, and why |
| --- | --- |
| The log keeps a list of ancestors, in its base too, and the merger checks cursors | Replication needs only the generation number in the term. The merge state lists the *lossy* takeovers, and the edge checks cursors against that list. A lossless takeover therefore keeps the incarnation, and ends no HLS playlist |
| The recovery leader seals the ingest | Mergers do not dial ingests. The ingest seals itself when its directory shows the generation, and confirms that. An ingest that restarts gets the seal again from the directory, or from the publisher |
| The generation record starts a replay, and a message ends it | The ingest offers its settled input to every new leader, which asks for what its log lacks. No state of the replay is logged, so a leader that fails in the middle needs no special case |
| A generation is a counter in the high bits of the term | Its first term also has 18 random bits. If a restored etcd issues a number twice, the two logs still differ in their terms, and a recovery leader that meets the other one gives up |
| Truncation copies the units beyond a cut into a side replica | Without a survivor, the whole log is beyond the cut. One record of the write-ahead log renames the old replica instead, so a returning zone copies nothing |
| Entries up to a replica's base match those of any leader | Not after a cut. A replica that a later generation would overwrite archives its whole log, and starts empty. At first only replicas outside the new voters were archived, and one of 6,000 seeds found a voter that held another branch |
| The trust of a process lasts for a generation | The model copies a log in one step. In chunks, a follower can lose committed entries before it has the record that explains it, so that ends its trust in earlier generations |

## What the simulator found

- **The first commit waited for the head.** A successor had started empty, but a generation's new voters had to copy the survivor's head before they could acknowledge its record. With a keyframe every 2 s that
  was 3.5 MB for each of two voters, on a link of 6 MB/s. The coordinator took the 1.3 s without a commit for a failure and started again, and viewers stalled for 3.1 to 3.5 s in 3 of 300 `double_failures` seeds.
  New voters now start at the survivor's commit index, fetch the head with the history, and cannot lead until they have it. All of 400 seeds then passed. If the leader fails in between, the next takeover has no
  survivor, as it would have had in the middle of the copy.
- **The head then came as background work.** A recovery leader that lacked half of a processor pool handed over after 190 ms, to a voter that fetched the entries for the viewers' splice at one chunk a second:
  gaps of 2.1 to 5.9 s in 4 of 1,000 seeds. A voter now accepts no handover while it lacks the 5 s before the takeover, and the head, or a leader's lack of those 5 s, is fetched without a budget.
- **A damaged entry in the only copy** made every recovery leader resign, and the channel never continued. The recovery leader now reads the head before it appends its record, and cuts before an entry that no
  reachable node can repair.
- **Epochs fall across a cut.** A majority that is cut off moves its tracks to the processors on its side. The new generation resumes the leases that its copy names, which are older: 20 of 74 `double_failures` seeds.
  Three fixes were considered and none was built:

  | Fix | Why not |
  | --- | --- |
  | End all leases at a cut | A cold video lease adds 168 to 562 ms to the gap, and the adopted tail keeps its old epochs anyway |
  | Send viewers a higher epoch for the same results | A synthetic result is a function of its epoch, which is how the checkers find stale workers. The first frame of an epoch must also be a keyframe |
  | Resume only if the processor has lost its leader by a reset | It narrows the window, but proves nothing |

  The order that holds is that of the pair of the incarnation and the epoch, as it was with successors. Unlike then, a processor that the old side has fenced can deliver the units after a cut.

At 600 nodes, a zone's loss congested the links, and 64 takeovers cut logs that still had two running replicas. The seal had waited a fixed 250 ms. It now waits 2 s for a holder whose link is up, and its timeouts
grow with the network's delay. That was not measured again at that size.

A simulated zone loss on overfull links found two more ways to lose what a running node held. A fetch that took over 500 ms made the recovery leader fall back to an older log; it now waits while the link is up.
And the coordinator preferred a former holder as the next member, which archived its replica to join, and with it the only history. Viewers then skipped 24 frames whose keyframe was gone. Former holders now wait until two voters have the history.

## A generation that never committed

Two of eight runs of that congested scenario still lost acknowledged units that a running merger held.

| Cause | Rule |
| --- | --- |
| Generation 1 started empty and never committed. Its log had the higher term, so later generations preferred it to the complete one: 3 s lost | A log is excluded if its generations are proven uncommitted, and it lacks a committed entry of an earlier log |
| Two holders got the seal, but their answers were queued for over 2 s behind other channels' entries. The recovery leader adopted a log of half the length: 0.6 s lost | A cut waits for a former member for as long as its link is responsive, as a fetch does |

The model always adopts the most current answer, so the exclusion is argued:

- **It is always a cut.** The source is then not the most current log, so the takeover is lossy, needs the ingest's seal or all answers, and shares only the source's commit index. That is the model's
  run in which the excluded holders do not answer. No lossless takeover drops an entry, and the excluded generation has no viewers.
- **It drops nothing that the generation has acknowledged.** Only a leader acknowledges, after its commit index has passed the generation's record. The answers count that come from the processes named in the
  generation, if they are still trusted in it, and none may show such an index. Either all voters have answered, or a majority has no entry of any term that an absent voter may have led. The recovery leader alone
  leads the first term. The same proof is needed for each generation in between that the log may contain. Without it, the higher term wins as before.
- **The earlier log must be better.** An uncommitted generation usually holds the longest copy, so neither its state nor its commit index decides, and its length includes its own entries. One fetch from the earlier log's
  committed entry shows whether it has that entry. A field in the seal's answer would save that round trip.

A recovery leader that discarded its own log before a fetch had stayed trusted in the earlier generations, so a further takeover could have counted its empty log as proof. It now loses that trust.

With both rules, the eight runs lost nothing, and had 140 cuts instead of 179. The first rule alone also lost nothing, with 186 cuts, but any change draws these runs anew. All still stall for 16 to 20 s on their overfull links.

## Real processes

On an idle machine, in three runs that alternated with release 0.4.0, the longest gap of `triple_failure` fell from 1,083 to 1,148 ms to 525 to 562 ms. Its p99 rose from 40 to 50 ms to 95 to 250 ms, probably because replayed units now reach
viewers late instead of being salvaged or skipped. The longest gap of `dense_tls`, which has a double failure, was 156 to 324 ms. The change did not make `src` smaller: the branch had about 300 more lines than the fork when it was merged, with some lines of other work.

Later work [traced the remaining failures](simulator-failures.md), [completed the replay](deferred-payloads.md) and [made archives readable](reading-archives.md).

## Not solved

- A generation that cuts while congestion has broken its links to the holders, and then commits, loses what the rings cannot replay. So does one whose absent voters prevent the proof, or whose appends have made the only
  holder archive its replica.
