# A connected viewer skipped its playout delay at a second lost quorum

- **Found by:** An independent tester, a model, whose part was replication and storage. It came from a failing control run.
- **Symptom:** 4 s after it had reached a successor, another lost quorum cost it 9 s of committed output.
- **Cause:** The successor's live feed started a whole delay ahead of the viewer, which therefore read ranges from the leader. Those were abandoned after 500 ms.
- **Fix:** A live feed [starts at the bundle that is due](bug-first-viewer-waits.md), and a range [waits for the last copy](bug-resume-abandons-readable-output.md).
- **Cost:** See those two.
- **Test:** `PlayoutDelayTest.ViewerThatHasJustChangedIncarnationSurvivesAnotherLostQuorum`.
