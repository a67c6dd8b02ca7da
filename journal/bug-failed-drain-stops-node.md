# A failed `node drain` stopped the node

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** The command failed while the node was paused. When the node woke, it drained and exited.
- **Cause:** It read the request from its socket, although the coordinator had closed that link long before.
- **Fix:** A node that has just been paused for 0.8 s ignores the request and reconnects. A confirmation that is lost on its way still gives an error for a drain that
  runs; no protocol can exclude that, so the message says it.
- **Cost:** The command fails for 0.25 s after such a pause.
- **Test:** `NodeRegistryTest.PausedNodeIgnoresADrainThatHasFailed`. It failed without the fix.
