# A new leader extended a live salvage without its last frames

- **Found by:** a model, in a sweep of the simulator's profile `playout_delays`.
- **How it showed:** viewers that a playout delay kept in the salvage of an outdated copy passed 4 acknowledged frames, although the log had regained its quorum 5 s earlier.
- **Cause:** an edge asks a new leader once for the salvage's further units. The leader answered before it had committed the end of the log, so it omitted the frames that still lacked their audio.
- **Fix:** the leader of an interrupted log sends the further units once that end is committed.
- **Cost:** if it cannot commit, the answer waits for up to 1 s. This concerns only a log that is longer than the viewer's salvage.
- **Test:** `SalvageExtensionTest.NewLeaderExtendsTheSalvageWithTheFramesWhoseAudioItLacks`, which failed without the fix. The seed passes.
