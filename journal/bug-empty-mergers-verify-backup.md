# Mergers with empty disks made a backup count as current

- **Found by:** an independent tester, a model, of the operator's tools, as a lead.
- **Symptom:** The coordinators came from a backup, and two of three mergers were replaced. The third then had a newer view, which was ignored, and a revocation was lost.
- **Cause:** Any majority of mergers verified the store, although an empty one accepts every store.
- **Fix:** Until the first verification, most of the other mergers must have accepted it too. The store records which ones were empty, for a
  coordinator that takes over meanwhile.
- **Cost:** The store stays unverified until those return or are lost.
- **Test:** `RestoreTest.MergersWithEmptyDisksDoNotVerifyABackup`. It failed without the fix, and
  `ViewTrustTest.FailoverDoesNotLetMergersWithEmptyDisksVerifyABackup` showed the bug without that record.
