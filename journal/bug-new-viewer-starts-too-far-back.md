# A new viewer started in a predecessor although the successor was due

- **Found by:** An independent tester, a model, who saw one viewer start 47 s too far back after restarts of mergers, with a playout delay of 20 s.
- **Cause:** The edge chose the predecessor when the successor's feed had released nothing. A new feed that starts at bundle 0 has released nothing
  when it is accepted, whether or not that bundle is due. A restarted merger then starts the predecessor's feed up to one delay before its end.
- **Fix:** The viewer waits for the first part, and moves only if that is not due, or if the incarnation sends none.
- **Still open:** If the first bundle is really not due, the restarted predecessor still starts too far back: 18 s in the simulator. This may be what the tester saw. Counting its release times back from
  the successor's first would release units early that had arrived in a burst, so it was not tried.
- **Cost:** The first viewer of an empty incarnation at an edge waits for the silence timeout and the next heartbeat.
- **Test:** `PlayoutDelayTest.FirstViewerOfAnEdgeDoesNotStartBeforeAnIncarnationThatIsDue`, which failed without the fix.
  `NewViewerStartsNearTheEndOfARestartedPredecessor` is the expected failure.
