# Viewers skipped the salvage of a successor that had no bundle

- **Found by:** the simulator, as `skipped_unit`. A developer, a model, traced it. It was not shown on real processes.
- **Symptom:** a successor lost its quorum after it had acknowledged 0.3 s of units, but before its first bundle. A live viewer went on to the next incarnation without those units.
- **Cause:** a regression of the [overlap filter](bug-successor-overlaps-predecessor.md). It delayed `WatchAccepted` until the successor's first bundle, and only an accepted viewer requests a salvage.
- **Fix:** the edge also accepts the viewer once the successor has only a salvage left, unless its bundles have shown an overlap.
- **Limit:** a salvage is not filtered. If such a successor overlaps a takeover beyond a partition, its salvage can repeat source time.
- **Test:** `NativeSessionTest.ViewerGetsTheLiveSalvageOfASuccessorWithoutABundle`, seen to fail without the fix.
