# A late close after a lost quorum lost video until the next keyframe

- **Found by:** a tester, a model, with a TLS publisher that closed its old connection with a bidirectional TLS shutdown.
- **Symptom:** after `incarnation_lost`, about 90 frames were rejected as `missing_keyframe`, and viewers had no video for 3 s. A close that was delayed by 500 ms had the same effect.
- **Cause:** the ingest forwarded a session's reference frames only after its connection had closed, which it enforces after 250 ms. The successor's leader waits for them for 150 ms. Servers also ignored `close_notify`, so a client that waited for the answer sent no FIN.
- **Fix:** the ingest forwards the frames as soon as it has reported `incarnation_lost` and knows the successor's leader, and then each frame that still arrives. Every TLS port treats `close_notify` as the end of the TCP stream, after the preceding input. The native protocol and WebSocket connections answer it; HTTP and RTMPS only close.
- **Cost:** a client cannot go on reading after its `close_notify`, just as it cannot after its FIN. A tester, a model, that sent one after its HTTPS request got 199 of 625 kB; 0.3.0 sends them all. That regression is open, and has no test.
- **Tests:** `IngestFailoverTest.SuccessorGetsTheReferenceFramesBeforeTheOldConnectionCloses` and `TlsTest.CloseNotifyClosesTheConnectionAfterItsInputAndIsAnswered`, both seen to fail without the fix. On real processes, both kinds of close then lost no frame.
