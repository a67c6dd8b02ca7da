# A viewer skipped the live salvage of a merger that had just begun to serve

- **Found by:** a model, in a sweep of the simulator's profile `shortages_and_faults`.
- **How it showed:** a live viewer passed five acknowledged units that a running merger held.
- **Cause:** an empty replica was briefly the last copy, and answered that it had no salvage. That answer outlived the change to a merger with the log: the edge shared it
  with later requests for 500 ms, and the viewer did not ask again for 250 ms. The successor's first bundle came meanwhile, so the viewer moved on.
- **Fix:** a change of the serving merger discards the shared answer, and a viewer asks again once its feed has a new subscription.
- **Cost:** one more request per viewer position and change of merger.
- **Test:** `NativeSessionTest.ViewerRequestsTheLiveSalvageAgainWhenAnotherMergerServes`, which failed without the fix.
