# An encoder that reconnected behind its own backlog lost its buffered frames

- **Found by:** An independent tester, a model, whose encoder reconnected while two mergers were paused.
- **Symptom:** The second connection lost 6 s without a warning. A second show that ended during the wait was dropped whole.
- **Cause:** A session that had waited for 1.5 s took the other one for a live encoder, although that only delivered its buffer. The sessions of an outage
  also reached the leader in any order.
- **Fix:** The leader tells a waiting backup while the other session's units queue there or it is silent, and the ingest also does so while no leader answers (`PublishDelayed`).
  That time does not count. Within one gateway, a session requests its channel only after the disconnected earlier ones have been accepted and, unless they are
  stalled, have delivered their frames.
- **Cost:** A real backup that connects during a backlog repeats what it has buffered if the first encoder stops before it has been live again for 1.5 s.
  Two sessions at different ingests that both wait for their first acceptance still have no order.
- **Test:** `SourceBehaviorTest.BackupIsToldWhileThePublisherSendsABacklog`, `MediaGatewayTest.SessionBehindABacklogKeepsItsFrames` and
  `ShowsOfAnOutageRequestTheChannelInTheirOrder`, each of which failed without its part of the fix.
