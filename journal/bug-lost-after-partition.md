# Running mergers were declared lost when a long partition healed

- **Found by:** an independent tester, a model, of replication and storage.
- **Symptom:** Two of five mergers reached the coordinators 1.5 s after the others, and exited. Their channels lost their quorum.
- **Cause:** See [the outage](bug-lost-after-outage.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `NodeRegistryTest.MergersThatReturnLastAfterALongOutageAreNotLost`.
