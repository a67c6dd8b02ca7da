# Three mergers that each lack another role stall (open)

- **Found by:** an independent tester, a model, that read the changes to leadership.
- **How it shows:** without a spare merger, a channel whose leader lacks the ingests or the edges outputs nothing for the whole partition.
- **Cause:** `can_take_leadership` ranks all roles alike, so that leader refuses a follower that lacks only processors and could output fallback. No fix has been tried.
- **Test:** the expected failure `LastingPartitionTest.TheMemberThatLacksOnlyProcessorsLeadsIfThereIsNoSpare`.
