# HLS lacked the end of an incarnation that lost its quorum

- **Found by:** The project's audit, whose checker excused up to 1 s.
- **Symptom:** The units in processing were absent. The last segment stayed incomplete, so a player without low-latency parts also lost its committed frames.
  An edge that reached no merger of the incarnation answered 404, which makes players give up.
- **Cause:** Edges stop at different bundles, and one URL must not have two contents.
- **Fix:** The packager reads the live salvage. From the bundle at which edges may differ, it names parts and segments by their checksum, and so can complete
  the last segment. The video follows an output without a delay. An edge without a merger answers 503.
- **Cost:** An edge that stopped at another bundle answers 404 for those last files, and they have no preload hint.
- **Test:** `HlsStreamTest.CompleteSegmentsHoldTheSalvageAndNoNameHasTwoContents`. The named test failed with the fix disabled.
