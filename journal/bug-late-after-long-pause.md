# A long pause of the mergers counted as a pause of the publisher

- **Found by** an independent tester, a model, whose part was replication and storage.
- **How it showed.** After a pause of 63 s, valid units were rejected as `late`. After 305 s, the show was ended.
- **Cause.** Both timeouts used the wall clock.
- **Fix.** `PauseTimer` counts only observed time in which no input waited for the leader or for a commit.
- **Cost.** None.
- **Test.** `PausedInputTest.PauseOfTheLeaderIsNoPauseOfThePublisher` and `UnitsThatWaitForTheDiskAreNoPauseOfThePublisher`.
