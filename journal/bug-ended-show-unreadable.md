# The last replica of an ended show served nothing, and was then deleted

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** With two mergers down after a show's end, a recorder got only heartbeats, and `cursor_expired` once the retention was over.
- **Cause:** Only the replicas of an interrupted log, or of one with a lost merger, reported that they had no leader. The retention ran regardless.
- **Fix:** Every replica reports after 1 s without a leader, and the coordinator chooses a last copy. The retention counts only while the log has a
  quorum, or a final last copy is served, so a log whose mergers are all down does not expire either. Spares copy an ended log as they copy an
  interrupted one.
- **Cost:** Such a log, with its unprocessed video, stays until its mergers return or are declared lost.
- **Test:** `LastCopyTest.EndedShowIsServedAndKeptWhileItsMajorityIsDown`, `.EndedShowDoesNotExpireWhileAllOfItsMergersAreDown` and
  `.SparesCopyAnEndedShowWithoutAQuorum`.
