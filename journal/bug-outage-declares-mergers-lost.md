# The end of a long outage destroyed acknowledged data

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** The coordinator waited for four of seven mergers, and at once declared the other three lost. One channel lost all copies of its log.
- **Cause:** See [the outage](bug-lost-after-outage.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `NodeRegistryTest.MergersThatReturnLastAfterALongOutageAreNotLost`.
