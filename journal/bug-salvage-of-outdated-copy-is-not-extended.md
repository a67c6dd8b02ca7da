# A viewer in the salvage of an outdated copy lacked the units of a returning merger

- **Found by:** the simulator: `sentences` seed 840028 reported `skipped_unit`.
- **How it showed:** an outdated replica served the salvage, which a delay then held for 2.7 s. A more current copy returned 0.2 s later, and the viewer never got its further units.
- **Cause:** a salvage's indexes encode its unit count, and the edge did not ask again.
- **Fix:** the indexes after a salvage's last bundle were unused. A longer log now puts its further units there, paired among themselves, so plain viewers get them too. An edge subscribes again to a
  salvage that has readers when the log's source changes.
- **Cost:** one more subscription per change of source. A few frames or packets at the seam are in bundles of their own.
- **What remains:** [a later fix](bug-salvage-extension-omits-last-frames.md) delivers the last units of a longer copy without a quorum. A viewer that has already moved
  to the successor does not go back.
- **Test:** `SalvageExtensionTest`, seen to fail without the fix.
