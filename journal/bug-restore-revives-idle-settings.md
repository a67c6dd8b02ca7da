# A backup brings back settings that `channel end` has cleared (open)

- **Found by:** an independent tester, a model, that read the fix which keeps an idle name's settings across a restore.
- **How it shows:** after `channel create` with a delay, a backup, `channel end` and a restore, the name's next show has the old delay.
- **Cause:** `restore_snapshot` keeps every expired entry of the backup, because only ingests hold such entries and they may have restarted.
- **Not done:** dropping them whenever an ingest has a newer view. An ingest that got its view from a merger lacks them too, so that rule would remove a delay or a private pipeline. The view must
  first say whether it is complete. Until then the error keeps restrictions instead of losing them.
- **Test:** the expected failure `IdleSettingsRestoreTest.BackupDoesNotBringBackSettingsThatWereCleared`.
