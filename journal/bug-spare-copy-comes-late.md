# A log without a quorum stayed on one disk for over 2 s (narrowed)

- **Found by:** the fault audit, as the rest of [an earlier fix](bug-second-spare-comes-too-late.md).
- **How it showed:** the last holder was destroyed within that time, and acknowledged units were on no disk.
- **Cause:** the coordinator waited for the repair delay, and the spare then waited 1 s for the answers of the failed members.
- **Fix:** an interrupted log whose last copy is its only responsive holder gets a spare without that delay. A spare fetches as soon as the last copy has answered.
- **Result:** in the simulator, the spare has the log 1.25 s after two crashes instead of 2.25 s, and 1.45 s after two pauses instead of 2.65 s.
- **Cost:** a log is also copied if its majority returns within the repair delay, after the successor has started.
- **What remains:** the ingest waits 750 ms before it asks for a successor, and a leader needs 1 s to resign and to report its log. An earlier change of the placement would hide the lost majority from the ingests,
  which count the reachable replicas, so it was not tried. No copy can be immediate.
- **Test:** `SpareCopyTest`, whose cases had no copy before 2.2 s without the fix. `KnownLossTest.SpareCopiesALogBeforeItsLastHolderIsErased` erases the holder after 800 ms, and is still an expected failure.
