# The upper band of HE-AAC bypassed an audio model

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** Behind a private filter that returns only silence, viewers heard the source's bursts at -42 dBFS.
- **Cause:** The wrapper gave the model the core, and joined the source's upper band to its result.
- **Fix:** In the mode `filter`, the upper band and the parametric stereo are dropped.
- **Cost:** A native publisher's HE-AAC leaves such a model with half its bandwidth, and HE-AAC v2 in mono.
- **Test:** `AudioModelTest.FilterAlsoReplacesTheUpperBandOfHighEfficiencyAac`.
