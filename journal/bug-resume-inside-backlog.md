# A suspended channel resumed inside the backlog of its new connection

- **Found by:** a reviewer, a model, in the simulator's `shortages`.
- **How it showed:** a publisher reconnected during a suspension, and its viewers were then 10 s late.
- **Cause:** the ingest cannot know the age of a connection's first unit, and took it for fresh. It allowed 0.5 s for the backlog, and none in a new incarnation.
- **Fix:** the suspension continues until the units no longer arrive over 1.5 times as fast as real time, for at most the connection's first 10 s. The age
  of the leader's last unit would overstate the backlog, because discarded units are reported meanwhile.
- **Cost:** such a channel loses its backlog instead of showing it late.
- **Related:** [the backlog of a channel that is not suspended](bug-reconnect-backlog-counts-as-fresh.md).
- **Test:** `InputPacingTest.SuspendedChannelDoesNotResumeInsideTheBacklogOfANewConnection`, which was seen to fail without the fix.
