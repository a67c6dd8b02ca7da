# A last copy that no edge reached stayed the last copy

- **Found by:** a model, by reading the code; reproduced in the simulator.
- **How it showed:** readers of a log without a quorum got nothing during the partition, although two spares had the whole log.
- **Cause:** the choice among equal logs ignored a merger's report that it is cut off.
- **Fix:** a merger that has been cut off for 2.25 s yields to one with an equal log. A shorter time would also react to a failed edge or ingest that the directory does not list as down yet.
- **Cost:** the report does not name the role, so a lasting partition from the ingests or processors also moves the last copy.
- **Test:** `CutOffLastCopyTest`, both cases seen to fail without the fix.
