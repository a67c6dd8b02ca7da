# A refused backup left an empty live incarnation

**Found by** a tester (a model). A backup's ingest restarted without a view during `channel end`. The backup got its final error, but its request had already started an incarnation, which blocked `channel create`.

**Cause.** The ingest looked the awaited incarnation up in an empty view, and checked again only after the admission.

**Fix.** An ingest without a view answers such a request with `unavailable`. One with a stale view can still start the empty incarnation; that was not observed.

**Test.** The tester's script, `known_issue.refused_backup_leaves_live_channel`, failed 3 of 3 runs before and passes now. A simulator test did not reproduce the bug.
