# An incomplete log ended without an error for a viewer that reached its end early

- **Found by:** a developer, a model, as the rest of [an earlier fix](bug-silent-loss-at-last-copy.md).
- **How it showed:** two disks were erased, and a pinned viewer got `WatchEnded` before the ingest had reported what it had acknowledged. The edge kept that end for later viewers.
- **Cause:** the ingest reports when it learns of the interruption, and the last copy ends its output at that same time.
- **Fix:** the end of such a copy names its last timestamps and how long reports may still take (`UnverifiedEnd`). The edge compares them with the directory for each viewer, and holds a clean end until then.
  Live viewers do not wait, because they move to the successor before that check.
- **Cost:** after a lost majority, a pinned viewer gets `SalvageAvailable` and its end up to 3 s after the interruption.
- **What remains:** a report that takes longer cannot be told from [one that never comes](bug-incomplete-log-ends-without-error.md). Viewers that arrive after it get the error.
- **Test:** `LateReportTest`, seen to fail without the fix.
