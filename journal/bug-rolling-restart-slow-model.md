# A rolling restart caused fallback if a stage loaded for over 20 s

- **Found by:** An independent tester, a model, that followed the runbook.
- **How it showed:** With a stage that loads for 30 s, restarting two processors gave viewers 10 to 21 s of fallback.
- **Cause:** A processor's drain ended after 20 s, even while the successors of its leases were loading.
- **Fix:** The drain continues while a lease is moving, for up to 300 s.
- **Cost:** A drain can take that long.
- **Test:** `ProcessorDrain.ContinuesWhileALeaseIsMovingUpToALimit`.
