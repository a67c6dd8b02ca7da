# A reconnect or a takeover dropped the units that the ingest kept for a lagging replica

- **Found by:** a tester, a model, that closed or replaced the publisher's connection while one replica lagged, and then killed the other two.
- **How it showed:** live viewers skipped four acknowledged frames and their audio.
- **Cause:** the retained units belonged to the connection. Those of the next connection followed a hole, at which the replica stops.
- **First fix:** the session's next connection at the same ingest inherited them. That missed another ingest and another session, and has been replaced.
- **Fix:** the ingest keeps a closed connection's units for 5 s, with those in flight, tracks the channel meanwhile, and sends them if the majority fails. The replica keeps one message
  per connection and joins them. Units that were in flight count only if a later connection shows that the leader has logged them. At a takeover the leader tells the new ingest where the
  previous session ends (`SessionChange`), so the result is still a prefix of the leader's log.
- **Rejected:** sending the units at each close. That would cover an ingest that exits, but would add three copies of them to each reconnect, also under overload.
- **Cost:** the memory of up to 8 closed connections per channel for 5 s, and one small message per takeover.
- **Still open:** the previous ingest may fail or exit within those 5 s.
- **Tests:** `BackupPublisherTest.CarriedUnitsSurviveAReconnectToAnotherIngest` and `LaggingReplicaTest`, which were seen to fail without the fix, and `CarriedUnitsTest`. The tester's case passes with a reconnect and with a takeover.
