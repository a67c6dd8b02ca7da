# The fleet audit's load gave up before the operator removed a replaced merger

- **Found by:** an independent tester, a model, in 2 of 5 runs of `audit.fleet`. Traced by a developer, a model.
- **How it showed:** the load generator reported 44 units as "acknowledged but not delivered", and one client that never finished.
- **Cause:** a race in the test. A log with one erased and one restarted replica ends, and announces its salvage to pinned viewers, only once the erased merger is removed. The test
  removed it after the last faults of all other roles, and after the nodes that were replaced before it. In 17 runs that was 139 to 153 s after the start. The load waits 15 s after
  its last unit, until about 152 s. On a real disk, the schedule also waited up to 15 s for the deletion of each replaced merger's files. The missing units were those of the salvage, in four languages. With the removal delayed by 14 s, the first run gave the same report.
- **Fix:** the mergers are removed as soon as their own faults have ended, while the other roles still fail. That alone did not suffice: one run on a busy disk was 21 s behind its schedule.
  The files are now deleted in the background, so the faults keep their stated intervals. No limit, workload or seed changed. A failure now prints the load's record.
- **Not fixed by this:** without an operator, such a pinned viewer waits for `lost_timeout_s`.
- **Test:** `audit.fleet`. Its other intermittent failure was [a bug in the product](bug-ingest-fails-with-quorum.md).
