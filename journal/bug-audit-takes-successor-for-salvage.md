# The audit took a successor's output for a salvage

- **Found by:** `audit.failover`, which once reported `wrong_fallback_mark` for 224 processed units at the start of a successor.
- **Cause:** The checker records a hedge as a viewer of its own. It filed all bundles of a viewer under the salvage if its request had a salvage index, also after a move to the successor.
  A hedge that starts inside a live salvage has such a request. The failed run's record was not kept, so this cause is inferred from the violations and the code.
- **Fix:** Only a pinned request reads a salvage. Such a hedge's bundles are now compared with those of the other viewers, like any output.
- **Test:** `test_checks_successor_of_hedge_in_live_salvage_as_output`, which got the same violation without the fix.
