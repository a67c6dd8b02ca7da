# A pause of the encoder lacked the mark `repeated` (fixed in HLS only)

- **Found by:** A developer, a model, who read the code.
- **How it showed:** While a converter decodes a large group of pictures, a pause stays a gap. HLS repeated the last picture there without a mark, as for any native publisher's pause.
- **Fix:** The packager marks each part in which it repeats a picture, which it does after 500 ms.
- **Still open:** Other viewers get bundles without video until the converter has caught up, and no unit there can carry a mark.
- **Tried:** Asking the converter for repetitions at once. The expected failure then passes, but `VideoRouterTest.NothingWaitsForTheReplayOfALargeGroup` fails: audio and every later frame wait for the replay,
  about 1 s for 100 frames of 1080p. That stall is worse.
- **Rejected on paper:** Skip frames from the gateway, as in HLS. Consecutive ones violate H.264 for usual streams, and would reach the log and other people's stages.
- **Tests:** `RenditionTest.PictureThatThePackagerRepeatsIsMarked`, and the expected failure `VideoRouterTest.PauseDuringTheReplayOfALargeGroupIsFilled`.
