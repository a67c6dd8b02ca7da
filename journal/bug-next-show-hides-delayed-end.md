# The next show hides the delayed end of the previous one from new viewers (open)

- **Found by:** a tester, a model. A developer, also a model, reproduced it on real processes with a playout delay of 9 s.
- **Symptom:** new WebSocket viewers got no media until the new show was due. One edge's `index.m3u8` listed the previous show, while the other edge held the request for up to 9.5 s; the tester saw 504. Earlier viewers are not affected.
- **Cause:** a request without a cursor resolves to the latest incarnation of the name. `find_playing_predecessor` goes back only within one broadcast. An edge that already packages the previous show keeps listing it.
- **Not fixed:** no change was tried. Going back to the previous broadcast would give `WatchEnded` to a client that was started for the new one, such as a recorder, so that it would miss the whole show.
- **Test:** `PlayoutDelayTest.NewViewerGetsTheDelayedEndOfABroadcastAfterTheNextOneStarts`, an expected failure. It does not cover HLS.
