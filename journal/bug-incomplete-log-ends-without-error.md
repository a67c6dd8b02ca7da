# A log that lacked acknowledged units could still end without an error

- **Found by:** a developer, a model, as the rest of [an earlier fix](bug-silent-loss-at-last-copy.md).
- **How it showed:** two disks were erased and the ingest restarted, or two disks were rolled back and kept their quorum. A pinned viewer got `WatchEnded`.
- **Cause:** only an ingest that saw the interruption reported what was acknowledged, and only a last copy compared itself with that.
- **Fix:** a publisher that resumes names its last acknowledged timestamps in `PublishRequest`. An ingest reports them with its own whenever a connection leaves a channel. The coordinator keeps them in
  memory until the entry's next change of state. A leader compares its log with them too.
- **Cost:** 26 bytes in the request, which earlier ingests skip.
- **No fix is possible** if the publisher, its ingest and both disks fail together. An acknowledgement involves only those four, so the others' state is the same as in a run in which the last units
  were never sent, and in which a clean end is right.
- **Test:** `UnitLossTest.IncompleteLastCopyEndsWithAnErrorIfTheIngestFailsToo` and `.LogOfTwoRolledBackDisksEndsWithAnError`. Both showed the bug as expected failures.
