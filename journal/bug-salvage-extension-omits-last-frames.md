# A merger that returned without a quorum omitted the last frames of a live salvage

- **Found by:** a developer, a model, as the rest of [an earlier fix](bug-salvage-of-outdated-copy-is-not-extended.md).
- **How it showed:** a delay held a viewer in the salvage of an outdated copy, and one merger with a longer log returned. The viewer skipped the acknowledged units whose other source that log lacked.
- **Cause:** an extension uses the indexes after the salvage, which every longer log shares. A still longer log would pair the last units differently, so they could not have those indexes.

| Option | Outcome |
| --- | --- |
| Send them anyway | A third copy gives the same indexes other units, so viewers get repeats |
| One unit per bundle in every extension | Exact, but the player and HLS take a bundle without a frame for a pause of the video |
| Indexes that encode both lengths | Chosen |

- **Fix:** the last units form a *tail* (`SalvageTailId`). The merger names it at the end of the extension, and the edge continues there as with the second salvage of a shorter log. A still longer log extends the tail in turn.
- **Cost:** one more subscription, and a second `BundlesSkipped` or `WatchAccepted`.
- **What remains:** the HLS packager names its files by one salvage, so it reads no tail (expected failure: `NativeSessionTest.PackagerGetsTheTailOfALiveSalvage`). A plain viewer has ids for one tail.
- **Test:** `SalvageTailTest`, seen to fail without the fix. The `sentences` seed that showed one skipped frame was not rerun, because seeds name a run only within one version.
