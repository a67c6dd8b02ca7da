# A spare served a shorter salvage at the same indexes

- **Found by:** the simulator in CI: `double_failures` seed 1081 reported `missing_unit`.
- **How it showed:** a pinned reader of the salvage got a clean end nine frames early.
- **Cause:** a spare fetched the log from the last checkpoint that its source knew to be committed, but the salvage starts at the last one that the entries prove committed. The spare became the
  last copy before it had the history, and numbered its shorter salvage from the same index. The reader's cursor was beyond its end.
- **Fix:** a replica that does not lead sends a recovering one everything from the start of the salvage. That costs one more checkpoint interval of entries.
- **Not covered:** a replica that got its head from a leader just before the quorum was lost, and has no history yet, can still [start later](bug-head-has-later-salvage-base.md).
- **Test:** `LastCopyTest.SpareGetsTheWholeSalvageBeforeTheHistory`, seen to fail without the fix. The seed passes.
