# Drained mergers made the coordinators trust a backup

- **Found by:** a tester, a model. After a restore of the coordinators' backup, four mergers that had been drained before it started ahead of the three current ones.
- **Symptom:** a revocation was undone, and a later show was discarded.
- **Cause:** only a merger without a view, or with exactly the store's, counted as new. The drained ones had older views, and so formed the majority that verifies a store.
- **Fix:** every merger that the store does not list counts as new, unless its view is later than the store.
- **Test:** `RestoreTest.DrainedMergersDoNotVerifyABackup`, seen to fail without the fix.
