# An emptied token key kept nodes from starting

- **Found by:** An independent tester, a model, that tested the clients and credentials.
- **How it showed:** Running ingests and edges dropped an emptied key, as documented, but each exited at its next start.
- **Cause:** The first load of the keys threw for any invalid file, and only later ones skipped it.
- **Fix:** The first load is the same as the others, and fails only if no key is valid.
- **Cost:** A damaged additional key is a warning in the log, and no longer stops the start.
- **Test:** `CredentialsTest.NodeStartsWithAnInvalidKeyUnlessNoKeyIsValid`, which was seen to fail.
