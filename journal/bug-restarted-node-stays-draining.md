# A node that restarted after a drain stayed draining

- **Found by:** an independent tester, a model, in a random stress run.
- **Symptom:** The coordinators failed while an ingest drained. Its new process refused every publisher. Mergers never used a processor that had restarted in the same way.
- **Cause:** Only a registration cleared the state `draining`, and both believed it of the new process.
- **Fix:** An ingest drains only when its own process was asked to. Mergers prefer the processor's own report to the directory.
- **Cost:** None.
- **Test:** `RestartAfterDrainTest`.
