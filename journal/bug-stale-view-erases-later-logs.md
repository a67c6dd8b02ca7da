# During a restore, mergers deleted the logs that a peer's outdated view lacked

- **Found by:** a tester, a model. The coordinators started from a backup, and a merger that had been down since before it registered first.
- **Symptom:** the other mergers deleted a later show's log from three intact disks, although the restore then succeeded.
- **Cause:** a restarted merger fetches a view from a peer, and accepts one that is older than its stored view, because the peer may just have missed the last change. This peer's view came from the backup,
  with a next id that had skipped ahead, so every later channel counted as removed.
- **Fix:** a merger ignores an older view that cannot have preceded its stored one: its next id is higher, or it lacks or renames a stored channel below that id.
  [Branches](bug-failed-mergers-verify-old-view.md) extend this to a view with a higher version.
- **Rejected:** ignoring every older view would leave a restarted merger without one while the coordinators are down.
- **Limit:** the stored view lags by about a second, so it does not protect a channel that is the first change since the backup and starts in the last second before the outage.
- **Test:** `RestoreTest.FetchedViewOfABackupRemovesNoLaterChannel`, seen to fail without the fix.
