# The end of raw video among B-frames made HLS times go back

- **Found by:** an independent tester, a model, who followed up earlier leads.
- **How it showed:** after a fallback with `privacy = false`, ffmpeg saw the pictures 727, 729, 728, used decode times from then on, and stayed 60 ms out of sync.
- **Cause:** the fallback had output a P-frame whose presentation time lay after its end, and the processed frames repeated that time.
- **Fix:** a frame whose time is not after the previous group of pictures is presented directly after that group. The P-frame may be in a part that is already served, so it cannot be hidden. The bundles are unchanged, and the B-frames that the fallback did not output are still absent from its marked span. Withheld frames do not count, because their black substitutes have no offset.
- **Test:** `RenditionTest.PresentationTimesIncreaseWhereRawVideoEndsAmongBFrames`.
