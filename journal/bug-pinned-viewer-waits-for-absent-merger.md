# A pinned viewer waits for an absent merger beside a restarted one (open)

- **Found by:** the simulator, again in `sentences` seed 840379, where two voters were replaced 3.3 s apart while a large head was still being copied.
- **How it shows:** the viewer has every committed bundle, and gets its end only when that merger returns, is removed or has been away for 10 minutes.
- **Why the two running replicas cannot decide the rest:** their state is the same if the restarted one was rolled back and had committed results with the absent one. A viewer may have those bundles,
  so new decisions could give one index two contents.
- **Why the output cannot end earlier:** `WatchEnded` says that no bundle follows. If the absent merger returns, more do, and the salvage that was to replace them is empty. An earlier end therefore
  needs that merger to be fenced, which is what `node remove` and the lost timeout do.
- **Tried:** the coordinator declares the majority of an interrupted log lost once one holder has been away for 5 s and the others report no leader. The viewer then got its end, after 121 bundles. When the merger
  returned, the same output had 127, and the simulator reported `premature_end`. That turns a wait into a wrong answer, so it was withdrawn. A fix needs replicas that durably promise never to vote again.
- **Meanwhile** the remaining units are readable as salvage.
- **Test:** the expected failure `LastCopyTest.PinnedViewerFinishesBesideOneAbsentAndOneRestartedReplica`.
