# Of two late captions in one HLS part, the first never appeared

- **Found by:** an independent tester, a model, who followed up earlier leads.
- **How it showed:** with a stage that answers in bursts, the WebVTT rendition lacked 2 of 17 captions.
- **Cause:** both started with their part, so the first cue had no duration.
- **Fix:** late captions that arrive within one part's duration are lines of one cue, unless the later one starts with the earlier text. The rule uses the times of bundles, because parts differ between edges before their first segment.
- **Test:** `RenditionTest.LateCaptionsOfOnePartShareACue`.
