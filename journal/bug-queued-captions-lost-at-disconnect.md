# Queued caption lines were not sent when an encoder disconnected

- **Found by:** A developer, a model, as the remainder of [the same bug at a clean end](bug-queued-captions-lost-at-end.md).
- **How it showed:** The stage answered its last unit after 400 ms without input. The end came later, and no result was left to carry the lines.
- **Fix:** At that pause, the last result gets all lines whose speech has passed, and asks a successor for no replay, so nothing is shown twice. The leader tells the stage if its input comes in bursts, where such a pause is normal.
- **Cost:** After any pause of 400 ms, a backlog appears as one caption of several lines.
- **Still open:** Lines of a voice-over that has not been played yet, and lines after a stage that answers in bursts. Sending those at each pause would show them before their speech, or cut the reading time of most sentences.
- **Test:** `CaptionPauseTest.QueuedLinesAreSentIfTheStreamEnds`, which was an expected failure. `QueuedLinesAreSentIfABurstyStreamEnds` is one now.
