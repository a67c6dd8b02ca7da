# Viewers got neither the last units nor the end of a stream that ended while a replica lagged

- **Found by:** a tester, a model, that ended the stream while one replica lagged, and killed the other two after the acknowledgement.
- **How it showed:** live viewers lacked four acknowledged frames, and waited for a merger to return.
- **Cause:** the ingest dropped the retained units with the connection, and the remaining replica did not know of the end.
- **Fix:** the message of a closed connection says whether the end is committed. If the carried units continue the last copy up to that end, it reports the end to the coordinator and
  serves the live salvage with it, as if its log held the end. If a unit is missing, viewers wait for a quorum as before.
- **Cost:** such a last copy reads the entries since its last checkpoint once more. Pinned viewers still wait for a quorum.
- **Tests:** `LaggingReplicaTest.LiveViewerGetsEveryUnitAndTheEnd`, which was seen to fail without the fix, and `CarriedUnitsTest.EndCountsOnlyAfterAllUnits`. The tester's case passes.
