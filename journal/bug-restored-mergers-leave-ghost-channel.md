# A channel could never end after its mergers were restored from a backup

- **Found by:** An independent tester, a model.
- **Symptom:** The incarnation stayed `live` or `stopping` for good, and its viewers got neither an end nor an error.
- **Cause:** All of its replicas were empty, but none was lost, so none reported to the coordinator.
- **Fix:** Once every remaining holder reports an empty log, the entry gets `is_log_lost` and ends as interrupted.
- **Cost:** One more field in the directory entry.
- **Test:** `LastCopyTest.IncarnationEndsIfAllMergersAreRestoredFromBeforeItsStart`.
