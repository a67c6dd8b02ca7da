# A restore undid a confirmed `channel set`

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** After a rolling restart, a change of parameters and the loss of all coordinator disks, the stages restarted with the previous parameters.
- **Cause:** Nodes keep copies of configurations for which they get no updates, and the restore took the first copy that arrived.
- **Fix:** `ConfigCopies` merges them by the version of the parameters and a new revision number. `adopt_parameters` ignores an older copy.
- **Cost:** Four bytes in a changed configuration.
- **Test:** `RestoreTest.RestoreTakesTheNewestCopyOfAConfig` and `AdoptParametersTest`.
