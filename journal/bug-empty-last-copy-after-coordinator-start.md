# A new coordinator chose an empty spare as the last copy beside a running replica

- **Found by:** a model, in a sweep of the simulator's profile `shortages_and_faults`.
- **How it showed:** an edge read a lost incarnation from an empty spare instead of its leader, and a live viewer passed an acknowledged unit.
- **Cause:** the last copy of an interrupted incarnation is chosen without waiting for silent mergers. A merger that had just registered counted as silent until its first load report.
- **Fix:** the last copy stays unchanged while a holder that connected under 750 ms ago has sent no report.
- **Cost:** the choice can wait that long. A holder that has not registered yet is still passed over.
- **Test:** `LiveLastCopyTest.NewCoordinatorChoosesNoSpareBeforeTheReplicaHasReported`, which failed without the fix.
