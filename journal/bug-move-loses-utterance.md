# A failure or move of a bundled audio stage lost the utterance in progress

- **Found by:** A review of the project's own documents and code by a model.
- **How it showed:** In the default pipeline, every rolling restart cut an utterance out of the captions or the translation. A sentence stage lost the rest of a
  sentence that had outlasted `max_latency_ms`.
- **Cause:** Only sentence stages named a replay point, `captions` never did, and a voice-over's point was after the sentence that it was speaking.
- **Fix:** The bundled audio stages always name one, without an output delay, and it covers the speech in progress. For stages without sentences the replayed
  packets stay out of checkpoints, because a new leader would otherwise read seconds of every channel's log.
- **Cost:** An interrupted sentence is heard again from its start. A failover of `translate` takes up to about 35 ms longer per second of replay. The start of
  an utterance was still lost [if the leader had changed during it too](bug-new-leader-loses-utterance.md).
- **Test:** `AudioModelTest.SuccessorOfTheRecognizerCompletesTheUtteranceInProgress`, `SuccessorOfTheTranslatorRepeatsAnInterruptedSentence`,
  `SuccessorRepeatsASentenceThatWasDecidedInPart`. The lease script
  `late_sentence_takeover` covers the mark of a late takeover, which had no test.
