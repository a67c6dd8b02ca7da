# A publisher escaped its bitrate limit by reconnecting

- **Found by** an independent tester, a model, whose part was the client protocols.
- **How it showed.** With a new connection every 1.5 s, it sent 24 times its token's limit.
- **Cause.** Each connection began a new measurement of 2 s, with a new credit for a backlog.
- **Fix.** An ingest keeps each channel's measurement across connections and sessions. Source time between two connections earns no credit, so changing ingests only delays the refusal.
- **Cost.** About 150 bytes per channel and ingest.
- **Test.** `IngestValidationTest.ExcessBytesAreMeasuredAcrossConnections`.
