# Three mergers that each lacked another role stalled their channels

- **Found by:** an independent tester, a model, that read the changes to leadership.
- **How it showed:** without a spare merger, a channel whose leader reached no ingest or no edge output nothing for the whole partition.
- **Cause:** a leader handed over only to a follower that lacked no role which the leader reached. It therefore refused one that lacked only processors and could output fallback.
- **Fix:** if there is no such follower, a leader that reaches no ingest or no edge hands over to any follower that reaches some of both. That one never hands back, because the
  old leader lacks a role which it reaches. A leader that still reaches some ingests and edges stays: its clients can move, whereas fallback would affect every viewer.
- **Cost:** with a spare merger, such a channel now outputs fallback until the spare leads, and has one more change of leader.
- **Tests:** `LastingPartitionTest.TheMemberThatLacksOnlyProcessorsLeadsIfThereIsNoSpare` and `ALeaderWithoutIngestsHandsOverToAMemberThatLacksOnlyProcessors`, both with the
  limit of 2 s. Without the fix, both had a gap of 10 s.
