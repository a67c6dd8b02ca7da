# New nodes can split the cluster after the loss of all coordinators' disks

- **Found by:** a developer, a model; it was left open by [an earlier fix](bug-new-node-blocks-restore.md).
- **Symptom:** Three new mergers, an ingest and processors start a channel before any old node reaches the empty coordinators. The old nodes are then refused. They keep
  their logs and their live channels.
- **Cause:** Until an old node arrives, the coordinators receive exactly what they would at the first start of a cluster.
- **Why it stays:** No wait is long enough for a partition, and any wait would delay every first start. Afterwards, both clusters have confirmed data under the same
  incarnation ids, which clients hold in their cursors, so yielding would lose the new one's. Only a separate command that founds a cluster would tell the two cases
  apart. The runbook gives the repair.
- **Test:** `RestoreTest.OldNodesJoinAClusterThatHasStartedAChannelWithoutThem`, an expected failure.
