# Each leader change restarted the publisher timeout

- **Found by** an independent tester, a model, whose part was replication and storage.
- **How it showed.** A vanished publisher's last units were output after 105 s instead of 60 s.
- **Cause.** The timeouts started at the election.
- **Fix.** While a stream pauses, the leader logs a `PauseRecord` each second, and the next leader continues from it. Earlier releases store and ignore that record.
- **Cost.** One small commit per second for a channel without input; every 10 s after a minute.
- **Test.** `PausedInputTest.NextLeaderContinuesThePublisherTimeout`.
