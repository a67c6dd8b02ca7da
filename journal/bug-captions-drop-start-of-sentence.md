# `captions` showed only the last line of a sentence that was over

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** "...do not ever give this medicine to children..." was captioned as "give this medicine to children...", without a mark.
- **Cause:** All lines of such a sentence had one time, and only the last was sent. Each sentence also removed the waiting lines of the one before.
- **Fix:** The stage queues every line that no earlier version has shown, and leaves 25 ms per new byte to read it.
- **Cost:** The second line of such a sentence appears up to 2 s later. Lines that still wait when the show ends are not sent, because each needs an audio
  packet.
- **Test:** `AudioModelTest.CaptionsShowEveryLineOfSentencesThatAreOverAcrossAnyFailover` and `AudioModelTest.CaptionsDoNotRepeatTheLinesOfEarlierVersions`.
