# A channel stalled while each of its mergers lacked another role

- **Found by:** an independent tester, a model, as a lead.
- **Symptom:** One merger reached no video processor, one no edge and one no ingest. The channel stalled or fell back until the partition ended, although there were spare
  mergers.
- **Cause:** No follower could take the leadership, and none was replaced, because all of them replicated.
- **Fix:** Such a leader reports a follower as lagging, so the coordinator replaces it, and the new member takes over.
- **Cost:** The stall still lasts about 3 s.
- **Test:** `LastingPartitionTest.ASpareLeadsIfEachMemberLacksAnotherRole`. Without the fix, its viewer had no output for the whole 8 s.
