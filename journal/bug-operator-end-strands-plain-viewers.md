# `channel end` beside a double merger failure stranded plain viewers

- **Found by:** an independent tester, a model, that read the live salvage.
- **How it showed:** a viewer that does not set the salvage extension lacked the last five frames, and never got `WatchEnded`.
- **Cause:** the incarnation id of its live salvage was reserved for a successor, a lost majority or a publisher's end, but not for an end by the operator or the cluster.
- **Fix:** the coordinator also reserves it when it names the last copy of a stopping channel.
- **Test:** `LiveSalvageTest.ShowThatAnOperatorHasEndedIsOutputToItsEndWithoutAQuorum`, seen to fail without the fix.
