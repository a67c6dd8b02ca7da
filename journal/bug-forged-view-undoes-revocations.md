# Any node's view could undo stops and revocations

- **Found by:** a review of the [access control](access-control.md), by a model.
- **Symptom:** By reading: whoever had an edge's key could offer a directory with a higher version, and the coordinator restored it.
- **Cause:** Every newer view was believed, at any time.
- **Fix:** No view replaces a store that most mergers have accepted. Only a merger's view can remove a block. While most mergers are away, any ingest, merger or edge can
  still supply nodes and channels, and a merger's key can still remove blocks, unless [views are signed](bug-stolen-node-key.md).
- **Cost:** An `allow` that reached no merger is lost in a restore.
- **Test:** `UnsignedRestoreTest.ViewOfAnEdgeUndoesNoRevocation`.
