# Each leader change stalled a show with one source for 3 s

- **Found by:** a tester, a model, that published over RTMP and SRT without audio or without video, and killed, paused or drained the leader.
- **How it showed:** viewers had no bundle for 3 s. The gateway declares both sources, so the other one waits for the gaps of the absent one.
- **Cause:** only the leader's memory held how long a source had been silent. A new leader waited for 3 s again, or for 1 s if the source had once had a unit.
- **Fix:** a new leader takes a source as silent if the log's last gap for it is where a leader puts that of a silent source, 200 ms behind the other. The log's format and the merge are unchanged.
- **Cost:** none is known. A source that had been silent for less than its timeout still starts that timeout again.
- **Test:** `PausedInputTest.SourceStaysSilentAtALeaderChange`, which was seen to fail without the fix.
