# Keeping a channel in its leader's zone

**Problem.** Only replicas knew zones. Two thirds of all other traffic crossed zones, which clouds charge for.

| Hop | Rule | Why failover is not weaker |
| --- | --- | --- |
| Ingest to leader | The leader follows the ingest in a near tie. Moving the publisher instead would cost it a redirect | The followers are in other zones as before |
| Leader to processor | An idle processor of the leader's zone counts as 15% less loaded | Failovers, standbys and duplicates ignore the rule |
| Leader to edge | Viewers enter at the first edge of the preferred leader's zone | After its failure they gather in another zone |

Both discounts are below the imbalance that starts a move, and a pool that is over half full is spread evenly as before.

Making that edge the root of the relay tree was dropped: edges that disagree about the leader could then follow each other. Only the order
for viewers changes. The first edge of each replica's zone subscribes to the leader itself, which cannot form a cycle, and its viewers
keep a direct path when the leadership moves.

| 45 channels on 39 data nodes in three zones, three runs | Between nodes, Mbit/s | Across zones, Mbit/s | Added p99, ms |
| --- | --- | --- | --- |
| Without the rules | 501 | 430, 404, 418 | 11.1, 8.6, 9.2 |
| With them | 501 | 251, 251, 251 | 8.5, 8.8, 10.2 |

The remaining half is replication, which must cross zones. The gain shrinks under churn, because tracks and publishers stay when their
leader changes: on 100 machines with replacements and duplicates, 68% crossed zones.

## A home zone, and rings

**Problem.** At full size two thirds of the bytes crossed zones, and the network was fullest after a zone had returned. `simulate --replay` now logs the traffic by pair of roles. All figures in this
section are simulated, with one seed and three payload copies: 200 channels of 0.5 Mbit/s with 1,100 viewers on 90 nodes. The changes were measured in the two groups of the table, not one by one.

| Mbit/s between nodes / across zones | Before a fault | Zone away | 20 s after its return | 35 s after 7 replacements | Links |
| --- | --- | --- | --- | --- | --- |
| Before | 1,163 / 627 | 1,133 / 532 | 1,363 / 926 | 1,172 / 705 | 1,445 |
| Entry edges, trees per zone, own zone's processors, relocation | 1,164 / 566 | 1,134 / 379 | 1,372 / 727 | 1,165 / 569 | 1,146 |
| Also directed advice, local duplicates, merger groups | 1,163 / 510 | 906 / 306 | 1,171 / 642 | not run | 1,026 |

Replication is 496 of those 510. `dense_tls` without its faults, at a scale of 4 and with two copies, has 8.0 Gbit/s and 2.9 across zones: 2.25 are replication, and 0.5 are duplicates in the zones that have one video processor.

**The largest waste was not the one expected.** A cut-off edge advised its viewers to go to a random edge, so the four viewers of a channel landed on four edges. Each pulled the channel through a relay tree whose inner edges had no viewers,
and the returned edges rejoined those trees. That was a whole extra copy of every channel, for good. Advice now names the second entry edge.

| Option | Verdict |
| --- | --- |
| Entry edges from the leader's position, without state | Rejected on paper: each change of an edge shifts a quarter of the zone's channels, whose old viewers stay |
| Rendezvous hashing on the leader's id | Rejected on paper: the busiest edge would get twice the mean |
| The coordinator stores two entry edges, and hashing replaces dead ones | Chosen. A zone's loss and return need no write |
| A channel's languages on one or two processors | Not built. It saves two of a leader's links, and one failure would touch all languages |
| Subscriptions to single outputs | Not built. All languages share the video, an output's audio is about 3% of the bytes, and a gathered audience uses most outputs |
| Capping a replay at the live feed's first bundle | Failed: that bundle moves, so a viewer of the past never caught up. The cap is now the live feed's end |
| The second entry edge next to the first follower | Failed on 600 nodes: after the replacement of an edge, one other had 37 channels instead of 19. Five edges in each zone now share them; that has not run at this size |
| Returning tracks to a processor that has just come back | Failed: a paused processor got its track back within a second. It must now be up for 30 s |

Planned moves after the seven replacements were 118 before and 106 after, but they now bring tracks home. The 5,000 moves of the full size did not reproduce at this size. Idle processors now tolerate a ratio of 1.75, and 600 nodes had 3,024 moves.

**The cost of closed groups.** With a zone away, a merger has three partners, and one false election can move all its leaderships to one of them. See [the loss of a zone](zone-recovery.md#the-second-round).
