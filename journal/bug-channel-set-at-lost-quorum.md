# A confirmed `channel set` was lost at a lost quorum

- **Found by:** the [audit](audit.md), in one run.
- **Symptom:** The successor incarnation ran with the earlier parameters.
- **Cause:** The old leader confirmed the change after the successor had copied its configuration.
- **Fix:** 7a2a44a had closed that race, with one passing audit run as evidence. A search for a remaining window found none.
- **Cost:** None.
- **Test:** `ParameterChangeTest.ChangeAtAnyMomentOfALostQuorumIsKeptIfItIsConfirmed` sends the command at 31 times, from 300 ms before to 1,200 ms after the loss of two mergers. The
  successor must have the parameters exactly if the command succeeded. It runs in the simulator, not on real nodes.
