# A log collector that stopped reading stalled live channels

- **Found by:** an independent tester, a model, that followed up the other testers' leads.
- **How it showed:** the mergers' standard error was a full pipe for 12 s, and a live channel had a gap of 12 s.
- **Cause:** each line was written on the event loop.
- **Fix:** unless standard error is a regular file, a thread writes the lines from a queue of 4 MiB. Further lines are dropped and counted. An exit or a fatal error waits at most a second for the queue.
- **Cost:** a process that is killed loses the lines that are still queued.
- **Tests:** `QueuedLogSinkTest`.
