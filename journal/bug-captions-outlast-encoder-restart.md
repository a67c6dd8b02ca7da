# After an encoder's restart, the old words appeared over the new picture

**Problem.** The leader starts a new publisher session about 140 ms after the previous one, however late it connects. The stages saw continuous audio, so the
previous show's captions, price included, stayed for up to 7 s and were joined with the new words. Independent testers, which are models, found it twice.

| Option | Result |
| --- | --- |
| End the utterance at a gap in the timestamps | Built first, and kept for suspensions. It misses restarts, because the leader closes their gap |
| Keep a gap of 3.2 s between sessions | `audit.media` failed 3 of 3 runs with an unexpected picture in HLS, and passed 3 of 3 without it |
| A unit flag that the leader sets | Not built: it takes the last free bit, and changes the log and what viewers receive |
| Restart the stage programs | Not built: a model that loads for seconds would fall back |
| The processor sees `Unit::sequence` go back, and sets a flag in the stage protocol | Chosen. The log already has that, so a replay sees the same restart |

At that flag, the stages drop their queued audio, sentences and speech. For a custom model that ignores it, the wrapper drops the sentences whose times or replay point
precede the restart. A caption that is already shown would stay for 3 s, so `captions` replaces it by a blank one.

**Cost.** A backup's takeover in the same show looks the same, so it loses up to a second of captions, and the voice-over of the sentences in progress.
