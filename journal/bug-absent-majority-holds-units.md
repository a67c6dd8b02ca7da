# Live viewers skipped the units that only the absent majority held

- **Found by:** the project's simulator, whose checker excused it, and independent testers, which are models.
- **Symptom:** if the remaining replica lagged by 200 ms, a live viewer lacked 5 frames at the lost quorum. An RTMP or SRT show also lacked the frames that the leader had not acknowledged.
- **Cause:** the publisher drops a unit at its acknowledgement, and so did the ingest. The live salvage came from one log alone.

| Option | Outcome |
| --- | --- |
| Log the units in the successor | Rejected: a majority that is only cut off outputs them too, so its viewers and recorders get them twice |
| Append them to the last copy's log | Rejected: the ingest knows neither their terms nor the records in between, so two logs would differ at one index |
| Append them to the live salvage only | Chosen |

- **Fix:** an `InputProgress` says which units every replica has synced, and the ingest keeps the later ones. When it loses the majority, and again when it leaves the incarnation, it sends
  them to the replicas (`CarriedUnits`), with a backup's unacknowledged units. A replica appends those that continue its log without a hole, and that the leader's rules accept.
  The ingest forwards units in one order, so the result is a prefix of the leader's log, and a salvage's index keeps one content. Earlier releases are sent nothing.
- **Cost:** 24 bytes between nodes for every 16 units. While a replica is away or of an earlier release, up to 5 s or 4 MiB per channel in the ingest. Under a playout delay, these units are held from their arrival at the replica.
- **What remains:** all three mergers or the ingest may fail too. The units are only in memory, so spare copies and the salvage of pinned viewers lack them. Unacknowledged units can differ from the leader's log,
  as uncommitted entries can, and so can the order if a publisher interleaves its sources differently after a reconnection.
- **Test:** `LastCopyTest.LiveViewerGetsTheUnitsThatOnlyTheAbsentMajorityHolds`, and in `BackupPublisherTest` the three cases that expect consecutive units. All were seen to fail without the fix.
  Of 1,800 new seeds (default, `double_failures`, `sentences`), 3 failed before and 1 after, all with `skipped_unit`.
