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
