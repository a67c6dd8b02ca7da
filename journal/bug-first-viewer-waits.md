# An edge's first viewers waited for the whole playout delay

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** With a delay of 15 s, they got only heartbeats for 14 s. For the same cause, an edge that took over the viewers of 300 such channels exceeded its limit of replays, and
  stalled a third of them for up to 15 s. The longest gap in that case is now 0.4 s.
- **Cause:** A new feed started at the newest keyframe, unless a sentence stage delayed an output.
- **Fix:** It starts at a keyframe that is due. While a successor's first bundle is not due, new viewers start in its predecessor.
- **Cost:** A new feed reads one delay of the log from the leader.
- **Test:** `PlayoutDelayTest.FirstViewerOfAnEdgeStartsAtOnce` and `NewViewerStartsInTheIncarnationThatIsDue`.
