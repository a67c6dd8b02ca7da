# During the upgrade from 0.2.0, new channels had no Spanish captions

- **Found by:** An independent tester, a model, that examined installation and upgrades.
- **How it showed:** With new coordinators and old audio processors, the output `es` had no caption and no mark.
- **Cause:** The pipeline read subtitles from `translate`, whose program of 0.2.0 writes no sentences.
- **Fix:** While an audio processor or an edge of 0.2.0 is registered, a new broadcast gets no subtitles from the bundled translator, and keeps the shared
  captions.
- **Cost:** Such a broadcast has English captions until it ends, as with 0.2.0.
- **Test:** `NodeCompatibilityTest.TranslationKeepsTheSharedCaptionsUntilEveryProcessorWritesSubtitles`.
