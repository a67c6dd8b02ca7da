# An edge's first viewers waited for the whole playout delay

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** With a delay of 15 s, they got only heartbeats for 14 s.
- **Cause:** A new feed started at the newest keyframe, unless a sentence stage delayed an output.
- **Fix:** It starts at a keyframe that is due. While a successor's first bundle is not due, new viewers start in its predecessor.
- **Cost:** A new feed reads one delay of the log from the leader.
- **Test:** `PlayoutDelayTest.FirstViewerOfAnEdgeStartsAtOnce` and `NewViewerStartsInTheIncarnationThatIsDue`.
