# New nodes can split the cluster after the loss of all coordinators' disks

- **Found by:** a developer, a model; it was left open by [an earlier fix](bug-new-node-blocks-restore.md).
- **Symptom:** Three new mergers, an ingest and processors start a channel before any old node reaches the empty coordinators. The old nodes are then refused. They keep
  their logs and their live channels.
- **Cause:** Until an old node arrives, the coordinators receive exactly what they would at the first start of a cluster.
- **Why it stays:** No wait is long enough for a partition, and any wait would delay every first start. Afterwards, both clusters have confirmed data under the same
  incarnation ids, which clients hold in their cursors, so yielding would lose the new one's. Only a separate command that founds a cluster would tell the two cases
  apart. The runbook gives the repair.
- **Attempt:** the store yielded to the old cluster although it had a channel. The old nodes joined, but the restore removed the new channel, whose id 1 belonged to an old one.
  Its mergers would discard the log. That turns an outage into lost data, so it was withdrawn.
- **Why no merge works:** an incarnation id names a log on three disks, and is in every client's cursor. One directory cannot hold two channels under it, and renumbering one breaks the cursors that were handed out.
  Only a first id that differs between clusters would avoid the collision. That was not tried: it changes the ids of every new cluster, and lets a node of another cluster replace a directory that is in use.
- **No log is deleted:** a node ignores every directory of another cluster id, from a coordinator or a peer, and stores its own id before any log. It forgets that id only if its cluster
  was superseded, which needs a store that has never had a channel.
- **Test:** `RestoreTest.OldNodesJoinAClusterThatHasStartedAChannelWithoutThem` is an expected failure. It asserts that the mergers of both clusters keep their channels, which failed with the attempt.
