# A refused backup left an empty live incarnation

**Found by** a tester (a model). A backup's ingest restarted without a view during `channel end`. The backup got its final error, but its request had already started an incarnation, which blocked `channel create`.

**Cause.** The ingest looked the awaited incarnation up in an empty view, and checked again only after the admission.

**Fix.** An ingest without a view answers such a request with `unavailable`. That left an ingest with a stale view, so `OpenChannel` also names the awaited incarnation, and the coordinator refuses the request before the admission.

**Test.** The tester's script failed 3 of 3 runs before the first part of the fix, and passed after it. `AccessControlTest.BackupOfAnEndedBroadcastStartsNoIncarnation` replaces it, and was seen to fail without the coordinator's check.
`WaitingBackupTest.IngestWithoutAViewRequestsNoIncarnationForABackup` repeats the script in the simulator, and starts the empty incarnation without both checks.
That fixture had connected the backup to a random ingest, so its cases with a stale view could cut off the other one. They pass with the right ingest too.
