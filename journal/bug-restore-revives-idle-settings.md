# A backup brought back settings that `channel end` had cleared

- **Found by:** an independent tester, a model, that read the fix which keeps an idle name's settings across a restore.
- **How it showed:** after `channel create` with a delay, a backup, `channel end` and a restore, the name's next show had the old delay.
- **Cause:** `restore_snapshot` kept every expired entry of the backup, because only ingests held such entries and they may have restarted.
- **Fix:** [Every view now has these entries](bug-restore-drops-idle-settings.md), so the newest view alone decides which exist. The backup only supplies a configuration that no view has.
- **Cost:** See there.
- **Test:** `IdleSettingsRestoreTest.BackupDoesNotBringBackSettingsThatWereCleared`, which showed the bug before the fix.
