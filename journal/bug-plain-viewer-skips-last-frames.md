# A plain viewer that resumed inside its live salvage skipped the last frames

- **Found by:** a developer, a model, as the rest of [an earlier fix](bug-resumed-salvage-lacks-last-frames.md).
- **How it showed:** the quorum returned with a shorter log, and a viewer that accepts no skip of the index lacked one to three acknowledged frames.
- **Cause:** those frames have other indexes in the shorter log's salvage. Such a viewer needs a new incarnation id for that jump, and only one was reserved.
- **Fix:** the coordinator reserves two ids, and the edge starts the second salvage under the second one.
- **Cost:** a successor's id is higher by one.
- **What remains:** a third salvage has no id. It would need a second resumption within those few frames, after the log has become shorter again.
- **Test:** `SalvageResumeTest.PlainViewerGetsTheLastUnitsOfAShorterLog`, whose case with 60 ms showed the bug without the fix, and `UnitLossTest.PlainViewerResumesInsideItsSecondSalvage`.
