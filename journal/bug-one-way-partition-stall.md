# A leader that its followers could not dial kept leading

- **Found by:** an independent tester, a model, whose part was replication and storage.
- **How it showed:** a firewall dropped the other mergers' packets to the leader's port. Its channels stalled for the whole 15 s, without an election.
- **Cause:** replies travel on the link that the follower dials, but the leader judged its quorum by the links that it had dialed.
- **Fix:** a follower counts only while both links are up. Without such a quorum, the leader's appends say that it is isolated, so the followers elect another, and it resigns after a second.
  A timeout on replies was rejected, because a slow disk delays them too.
- **Cost:** none.
- **Test:** `LastingPartitionTest.ALeaderThatItsFollowersCannotDialIsReplaced`.
