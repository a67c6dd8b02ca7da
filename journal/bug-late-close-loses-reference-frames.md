# A late close after a lost quorum lost video until the next keyframe

- **Found by:** a tester, a model, with a TLS publisher that closed its old connection with a bidirectional TLS shutdown.
- **Symptom:** after `incarnation_lost`, about 90 frames were rejected as `missing_keyframe`, and viewers had no video for 3 s. A close that was delayed by 500 ms had the same effect.
- **Cause:** the ingest forwarded a session's reference frames only after its connection had closed, which it enforces after 250 ms. The successor's leader waits for them for 150 ms. Servers also ignored `close_notify`, so a client that waited for the answer sent no FIN.
- **Fix:** the ingest forwards the frames as soon as it has reported `incarnation_lost` and knows the successor's leader, and then each frame that still arrives. Every TLS connection except plain HTTPS treats `close_notify` as the end of the TCP stream, after the preceding input. The native protocol and WebSocket connections answer it; RTMPS only closes.
- **Cost:** a client cannot go on reading after its `close_notify`, just as it cannot after its FIN.
- **Tests:** `IngestFailoverTest.SuccessorGetsTheReferenceFramesBeforeTheOldConnectionCloses` and `TlsTest.CloseNotifyClosesTheConnectionAfterItsInputAndIsAnswered`, both seen to fail without the fix. On real processes, both kinds of close then lost no frame.
- **Regression:** the first version applied to HTTPS too. Another tester, also a model, showed that it truncated the response to a client that sends `close_notify` after its request. `known_issue.tls_half_close_truncates_response` failed 3 of 3 runs then, and now must pass.
