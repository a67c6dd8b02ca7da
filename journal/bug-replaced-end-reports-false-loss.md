# A last copy reported a complete log as truncated

- **Found by:** a model, in a sweep of the simulator.
- **How it showed:** pinned viewers got every bundle, and then "the rest of incarnation=2 is lost" instead of the end, although no disk had failed.
- **Cause:** the last copy had read a deposed leader's short log with an uncommitted end. The returning leader replaced those entries and committed past that index, so the short log's end counted as committed.
- **Fix:** the end counts as committed only while the log holds it with the same term.
- **Cost:** none.
- **Test:** `UnitLossTest.LastCopyWhoseEndALaterLeaderReplacesReportsNoLoss`, which failed without the fix.
