# A show that ended during a partition was joined to the next one

- **Found by:** An independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** The publisher ended on the side without coordinators, and the next show started on the other. Viewers got no `WatchEnded`.
- **Cause:** The coordinator cannot know of the end, and starts a successor. The edge moved to any successor, even after an end that was no interruption.
- **Fix:** After such an end the viewer gets `WatchEnded`, unless the successor's publisher session is one that the ended incarnation had.
- **Still open:** A viewer whose edge does not receive the end, or does not know the successor's session yet, is moved as before.
- **Why the first case stays:** The edge and the coordinators receive the same messages if the cut-off side has failed and the encoder has restarted at another ingest. There the viewer must continue,
  so it does in both cases. Only a field in which a publisher declares a new show could tell them apart, and RTMP and SRT encoders send none.
- **Cost:** A backup that takes over in the successor is taken for the next show, if the cut-off primary ends its stream before the partition ends.
- **Test:** `SuccessorSessionTest`. `StreamThatHasEndedIsNotJoinedToANewSession` failed without the fix; three others guard the rule's limits, and one is the expected failure.
