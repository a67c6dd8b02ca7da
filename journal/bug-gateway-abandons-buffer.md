# A running ingest dropped the end of a show after 30 s

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** the mergers were unavailable for 40 s around an unpublish, and the output ended after 247 of 420 pictures.
- **Cause:** a closed connection's session had an absolute timeout, even while its units were being acknowledged.
- **Fix:** an accepted session lasts until the cluster acknowledges or refuses it. One that was never accepted is kept for 10 minutes of observed time.
- **Cost:** during an outage, closed connections keep their buffers and count towards the connection limit.
- **Test:** `MediaGatewayTest.FinishedStreamWaitsForItsAcknowledgement`.
