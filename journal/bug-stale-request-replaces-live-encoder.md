# A dead encoder's delayed request replaced the live one

- **Found by** an independent tester, a model, that ran the cluster under faults.
- **How it showed.** An ingest was cut off for 2 s. When its link returned, it delivered the request of a session that had exited, and the running encoder got `replaced`.
- **Cause.** The leader replaced a publisher at once, although the close of the new stream was right behind its request.
- **Fix.** A request that would replace a sending publisher waits for one heartbeat interval and a round trip, and a close cancels it.
- **Cost.** Such a takeover starts 50 ms later, while the old publisher is still on the air.
- **Test.** `PausedInputTest.RequestWhoseStreamClosesAtOnceReplacesNobody`.
