# A cursor inside the tail of a live salvage was refused

- **Found by:** The simulator, in `shortages_and_faults` seeds 3100137, 3101442 and 3101582. The viewer ended with `invalid_request`.
- **Cause:** The last frames of an extended salvage have indexes from 2^52, and edges refused every cursor above 2^49.
- **Fix:** They accept that range too. An edge of an earlier release still refuses it.
- **Test:** `simulation.salvage_tail_seed`, one of those seeds. A change of the product can shift its faults, and there is no directed test.
