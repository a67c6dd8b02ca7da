# Video waited for a keyframe if the ingest failed together with the quorum

- **Found by:** a developer, a model, while tracing the intermittent failures of `audit.fleet`.
- **How it showed:** 3 of 22 runs on a busy machine had no video for 2.1 to 2.8 s on some channels. In each, the publisher's ingest was killed or paused 0.5 to 0.7 s after two
  mergers had failed.
- **Cause:** the successor continues without a keyframe from the frames since the last one, and only the ingest had them. Frames that were sent after the mergers had failed are in
  no log, so no merger can supply them.
- **Fix:** the client library keeps those frames and sends them again before its first new unit. Their sequences are below `first_sequence`, so earlier ingests drop them as
  duplicates, and no new message is needed. The ingest passes them on as references, within the limits of one group of pictures. The publisher does not send them if one connection
  carried them all, its ingest reported the lost incarnation, and the next request was accepted.
- **Cost:** a publisher holds one group of pictures in memory, and sends it twice in such a chain of faults. Other clients still wait for a keyframe unless they do the same.
- **Test:** `ReferenceResendTest`. `DoubleFailureTest.BothSourcesContinueIfTheIngestsLoseTheirFramesToo` expected rejected frames under another name, which was the bug, and now expects none.
