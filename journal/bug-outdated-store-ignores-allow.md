# A key that an outdated store reported as not blocked was revoked after the restore

- **Found by:** a tester, a model, as a lead.
- **Symptom:** before the mergers had returned to a backup, `token allow` answered "is not blocked" for a key that had been revoked since. The restore then revoked it again.
- **Cause:** an unverified store recorded only the commands that changed it.
- **Fix:** it also records such an allow, which the restore keeps, so the answer stays true. The same holds for `channel allow`.
- **Cost:** none.
- **Test:** `RestoreTest.KeyThatAnOutdatedStoreReportsAsNotBlockedIsAllowed`, seen to fail without the fix.
