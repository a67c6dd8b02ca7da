# A viewer that was behind skipped a whole incarnation

- **Found by:** An independent tester, a model, whose part was replication and storage.
- **Symptom:** After two lost quorums within a playout delay of 20 s, the viewer got incarnations 1 and 3, and missed 9 s.
- **Cause:** The edge took the name's latest incarnation for the successor.
- **Fix:** `find_next_incarnation` returns the lowest one that continues the timeline. Sessions, feeds and expired cursors all use it.
- **Cost:** A viewer whose incarnation has expired starts at the first bundle of the next one if that is retained, and not at the live position.
- **Test:** `PlayoutDelayTest.ViewerReadsEveryIncarnationOfTwoLostQuorums`.
