# A running ingest dropped an encoder's frames at a lost quorum

- **Found by:** An independent tester, a model, who killed two mergers under an RTMP encoder.
- **Symptom:** Viewers had a hole of 1 s, or of the whole outage (10.7 s) if the cluster waited for a replacement merger. The encoder got no warning.
- **Cause:** The gateway's publisher counted every unit that it had sent to the ingest as possibly logged, although the ingest had no leader to forward it to.
- **Fix:** Before it closes a backup's connection, the ingest reports in `PublishForwarded` how far it has forwarded. The publisher continues the successor from
  there, or from the end of its earlier connections if that is later, and sends the reference frames before that point. The new leader drops the later
  reference frames that the ingest has kept. So that few units are in doubt, the ingest holds a backup's units back while the leader's link is
  suspected, and until a new leader has answered. The encoder is warned about the units that remain unknown.
- **Cost:** The successor starts with a backlog as long as the outage, and catches up at the usual pace. Its first frames are thus late instead of lost: by 2.0 s in
  the worst of 100 simulated runs with double failures. After a leader change, an encoder's frames wait for one more commit. Other native publishers are unchanged.
- **Test:** `BackupPublisherTest`, all of whose cases failed without the report.

## What remains

Units that were forwarded to a leader just before it failed are not sent again, but [a later fix](bug-absent-majority-holds-units.md) puts them into the live salvage. Before it, the tester's case lost 1 of 420 frames, and a paused leader costs
5 units in the simulator. A leader that fails while it still paces a backlog can take the ingest's whole window of 512 units with it.

| Option | Outcome |
| --- | --- |
| Only report the forwarded end | Not enough: a paused leader was sent 62 units, and one that never answered a whole window |
| Resend from the end that the surviving replica reports | Rejected: the silent mergers may be a quorum beyond a partition, or may return before a delayed viewer gets there. Their viewers would get the units twice |
| Let each edge skip the overlap | Not built: a viewer's cursor holds no timestamp, and the successor's video would need a keyframe at every possible end of the old output |
