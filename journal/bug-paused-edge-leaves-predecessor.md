# An edge left a replaced incarnation although its leader had more bundles

- **Found by:** a model, in a sweep of the simulator's profile `shortages_and_faults`.
- **How it showed:** after a pause of 2.4 s, an edge moved a viewer to the successor 10 ms before the old leader's bundles arrived. The viewer passed 8 acknowledged frames.
- **Cause:** two rules took a feed without a responsive source for exhausted. One held for every log that had regained its quorum and ended. The other held as soon as no merger was
  reachable, and a merger that has reported a paused edge as silent is unreachable for one more round trip.
- **Fix:** an ended log is awaited like an interrupted one. The 250 ms for reconnecting count from when a merger was last reachable, instead of from the start of the successor.
- **Cost:** a viewer that lacks the end of an ended log waits up to 5 s while one of its mergers is reachable but does not serve. Others wait up to 250 ms longer.
- **Tests:** `ViewerWaitsForAnElectionOfAnEndedPredecessor` and `PausedEdgeDoesNotTakeTheMergersOfAPredecessorForUnreachable`, which failed without the fix. The seed passes with the
  fix alone applied to its commit.
