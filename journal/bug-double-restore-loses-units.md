# Restoring the backups of two mergers at once lost units

- **Found by:** a developer, a model, from the limits of the restart rule; reproduced in the simulator.
- **How it showed:** the third replica lagged, and the two others returned with older disks. They elected a leader whose log lacked acknowledged units, and its output ended with `cursor_expired`.
- **Cause:** the ingest had kept those units and given them to the third replica, but only a live salvage used them. That replica discarded them as soon as the log had a leader.
- **Fix:** a replica keeps them for 5 s after the election. The leader of an interrupted log that ends before `ChannelEntry::acknowledged_end` fetches them (`FetchCarriedUnits`), and logs them before its end.
  A log that has every acknowledged unit does nothing of this.
- **Cost:** such a leader ends its log up to 500 ms later.
- **What remains:** the units are in no disk and no memory if the ingest fails too, or if the third merger restarts after the ingest has released them. The ingest keeps at most 5 s or 4 MiB, and a unit
  that follows a gap which the rolled-back log has recorded meanwhile cannot be logged.
- **Test:** `DoubleRestoreTest`, seen to fail without the fix. `LossyRestoreTest` has the expected failures.
  `UnitLossTest.LogOfTwoRolledBackDisksEndsWithAnError` now restarts the ingest too, because it needs a loss.
