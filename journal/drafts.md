# Drafts

These commits are in the history, but their changes are not in the tree. Restore one with `git cherry-pick`.

| Commit | Content | State |
| --- | --- | --- |
| 97b8346 | The timeline under jitter, surround Opus, common HLS date ranges, damaged and drifting streams | 0 of 51,000 timeline seeds fail. Needs the player draft's rendition filter. The real-media tests, the media audit and the fuzzers have not run |
| b99ebe5, 78eed3b, 9248752, da7dd91 | Fixes for the player | Its own tests pass. clang-tidy, the simulator and the fault scenarios have not run |
| 5f7922f | Suspension of channels | Unfinished. Its messages and records are already declared in the tree |
| 047ba3f | Packing for mixed channels | Unfinished |
| 3fe9032 | A test of the audit's disk faults | Not run with the other tests |
| 1b9456b, 6d6e7c7 | Every commit needs two disks; an unverifiable log never continues | Reverted: `audit.cluster` reported 39 `unjustified_salvage`. Whether the rule or the checker is wrong is not known |
| 335a7a1 | Simulator tests of avoided nodes | Four of twelve fail. `SimulatedRuntime` reports no paused time |
| f7c7fc5, 217c93b | Fewer wake-ups of ingests and mergers | Untested; one dense run had a worse median delay |
