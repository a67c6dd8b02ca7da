# A pause within a loop iteration shortened the playout delay

- **Found by:** A model that read the event loop while it traced [another bug](bug-edge-pause-repeats-after-delay.md). It has not shown in a cluster.
- **Cause:** The loop read its clock once per iteration. Bundles or units that it read after a pause in that iteration got the time before the pause, so their delay was too short by its length.
- **Fix:** After a read that follows the previous one by over 300 ms, the loop updates its time. Timers and load figures keep the iteration's start.
- **Cost:** One clock reading per socket read.
- **Test:** `EventLoopTest.InputThatIsReadAfterAPauseGetsTheCurrentTime`, seen to fail without the fix.
