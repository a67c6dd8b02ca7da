# Open: over HLS, quick changes of language freeze the picture on a slow link

- **Found by:** A tester, a model, that changed the language eight times, 1 s apart, in Chromium at 400 kbit/s.
- **How it showed:** Freezes of 2.3 to 4.8 s. Without changes, the longest gaps were 0.3 and 1.3 s.
- **Cause:** Read, not traced: at each change hls.js discards the buffered sound, aborts its audio request, and loads another playlist, header and segment.
- **Tried:** `nextAudioTrack`, which keeps the buffered sound, gave longest freezes of 0.7 and 5.2 s in two runs. With at most one switch in 3 s as well, four runs gave 1.2 to 3.7 s,
  beside 2.3 and 3.7 s without either change. The machine was overloaded, and the difference was within the noise, so both changes were dropped.
- **Test:** `player.BROWSER.hls_language_changes` is the expected failure. Whether the freeze reaches its limit of 2 s depends on the machine's load.
