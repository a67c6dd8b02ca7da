# New viewers waited for a whole delay after a lost quorum

**Found by** a tester (a model), as two bugs. A viewer that joined in a successor's first 100 ms got nothing for the whole playout delay. A new viewer of a delayed language waited for its output delay.

**Cause.** A new viewer should start in the predecessor while the successor's first bundle is not due. While the edge waited for the first part to learn that, it accepted the viewer at bundle 0
anyway. The rule also ignored output delays.

**Fix.** The viewer is not accepted before that part has arrived, and the rule uses the delay of its own language.

**Tests**, both seen to fail: `PlayoutDelayTest.ViewersThatJoinWhileTheSuccessorStartsDoNotWaitForTheDelay` and `LiveSalvageTest.NewViewerOfADelayedLanguageDoesNotWaitForTheSuccessor`.
