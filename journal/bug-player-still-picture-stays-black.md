# A slide stayed black in the player after a late join or an edge failover (partly fixed)

- **Found by:** A developer, a model, as the remainder of [the same bug in HLS](bug-hls-still-picture-turns-black.md).
- **How it showed:** After 10 s without a frame, viewers join at any bundle. Without a converter they got no keyframe, and saw black until the next slide.
- **Cause:** Edges passed the held picture only to packagers.
- **Fix:** If the held picture is one keyframe, it becomes the next filler of the browser protocol, with its header. The player needs no change. In Chromium, the picture returned within 6 s
  after a reload and after an edge's failure; before, it stayed black. Firefox played on without an error.
- **Regression:** A tester, a model, showed that a viewer who joined between two held pictures then waited up to 6 s without sound, where black keyframes had started it at once. The edge now repeats the keyframe every second
  (`ViewerThatJoinsAfterAHeldKeyframeGetsItWithinASecond`, seen to fail).
- **Cost:** One keyframe every second of a long pause to each browser. A new viewer can wait 1 s for it.
- **Still open:** The wait of up to 6 s, and a picture of several frames. Fillers are shared by all viewers of an edge, so such a replay would flash on every screen.
- **Tests:** `StillPictureTest.LateViewerGetsAHeldKeyframe`, which was seen to fail, and the expected failure `LateViewerGetsAHeldGroupOfPictures`.
