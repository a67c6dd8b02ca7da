# The player's menu named a language that it did not play

- **Found by:** A tester, a model, whose viewer preferred French, watched a show without it, and stayed for one that had it.
- **How it showed:** `player.language` and the menu said French, but the sound was in the first language for the whole show.
- **Cause:** The stream client drops a refused language, and nothing selected it again.
- **Fix:** When the list of languages changes, the source applies the viewer's choice again if the list has it.
- **Cost:** The show starts in its first language until the change takes effect, which takes up to 2 s.
- **Test:** `tests/player/frame_source_test.mjs`, which was seen to fail without the fix.
