# A publisher that ended at a lost quorum got `channel_ended`

- **Found by:** the project's simulator, in a sweep of new seeds that a model ran.
- **How it showed:** the publisher failed with an unknown outcome for its last units, although the quorum returned seconds later and output them.
- **Cause:** a last copy that holds the stream's end makes the incarnation `stopping`, so that viewers get the end. The ingest took every `stopping` incarnation without a quorum for an operator's stop.
- **Fix:** unless an operator or a shortage has stopped it, a publisher that has sent its end, or that is resuming, waits for the quorum, as it does for an incarnation that has `ended`.
- **Cost:** if the mergers never return, the publisher waits until they are removed or erased, or until `channel end`. Viewers and the next show do not wait.
- **Tests:** `EndWithoutQuorumTest`. Its first case was seen to fail without the fix.
