# A continuing session could restart its clock

- **Found by** an independent tester, a model, whose part was the client protocols.
- **How it showed.** After `incarnation_lost` at 53.87 s, a session continued at timestamp 0. Its units were acknowledged, and viewers saw time go back.
- **Cause.** A new log had no earlier timestamp to compare with.
- **Fix.** The old replicas report their last timestamps, and the successor answers `timestamp_regression`, as the old incarnation would.
- **Cost.** See [the replaced session](bug-replaced-session-goes-back.md).
- **Test.** `TimelineHandoverTest.SessionCannotGoBackInTime`.
