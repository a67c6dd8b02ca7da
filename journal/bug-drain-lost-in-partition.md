# A confirmed `node drain` was forgotten

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** During a network fault of 1.5 s, the command succeeded, but the node came back as `up` and kept running.
- **Cause:** The request was sent once, and confirmed without an answer from the node.
- **Fix:** The command waits until the node has announced its drain, and fails if its link ends first.
- **Cost:** One round trip.
- **Test:** `NodeRegistryTest.DrainIsConfirmedOnlyIfTheNodeHasReceivedIt`.
