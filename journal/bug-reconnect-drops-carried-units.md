# A reconnect dropped the units that the ingest kept for a lagging replica (partly fixed)

- **Found by:** a tester, a model, that closed the publisher's connection while one replica lagged, and then killed the other two.
- **How it showed:** live viewers skipped four acknowledged frames and their audio.
- **Cause:** the retained units belonged to the connection. Those of the next connection followed a hole, at which the replica stops.
- **Fix:** the ingest keeps them for 5 s, with the units that were in flight, and the session's next connection continues from them.
- **Cost:** the memory of one closed connection per channel, for 5 s.
- **Still open:** a reconnect to another ingest, a takeover, and an end during the lag. The old ingest would have to watch a channel that it no longer serves, and the replica would have to
  join the units of several ingests and sessions. That has not been attempted.
- **Tests:** `BackupPublisherTest.CarriedUnitsSurviveAReconnectToTheSameIngest`, which was seen to fail without the fix, and the expected failure `CarriedUnitsSurviveAReconnectToAnotherIngest`.
