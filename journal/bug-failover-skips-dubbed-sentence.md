# One failover made the voice-over skip a later sentence

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** After a kill, a drain or `channel set` during a long voice-over, the third of four sentences was neither spoken nor subtitled, without a
  mark.
- **Cause:** The successor passed its whole backlog through the model before the service had answered, so the speech restarted 7 s late. That lag filled the
  queue of 10 s.
- **Fix:** While the model has a replayed sentence outstanding, the wrapper feeds it in real time, for up to `max_replay_ms`. If the service is slower, the
  queue may hold 20 s until the next pause.
- **Cost:** A takeover may use its whole `max_replay_ms`, which the output delay covers.
- **Test:** `AudioModelTest.SuccessorWaitsForItsServiceAndSkipsNoSpeechWhileItCatchesUp`.
