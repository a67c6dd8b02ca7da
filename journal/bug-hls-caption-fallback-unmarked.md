# The fallback of captions had no mark in HLS

- **Found by:** an independent tester, a model, who followed up earlier leads.
- **How it showed:** a caption stage that failed for 3 s looked like silence.
- **Cause:** the packager dropped every flag but `untranslated`.
- **Fix:** it keeps `fallback` and `withheld`, so the part that carries such a unit gets a date range.
- **Test:** `RenditionTest.CaptionFallbackIsMarked`.
