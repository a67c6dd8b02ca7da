# The successor of a lost quorum was placed on the merger that was cut off

- **Found by:** an independent tester, a model, that ran the whole cluster under load and faults.
- **How it showed:** a leader lost its links to the other mergers, and a follower died. Every successor timed out, although four mergers were healthy.
- **Cause:** the coordinator knew only its own links. The cut-off merger had lost its leaderships, so it was the lightest, and each retry chose it again.
- **Fix:** load reports list the mergers that the sender cannot reach. Placement avoids those pairs and the likely cause, and running voters without a link between them count as a lost quorum.
  Reports about a merger that was away in the last 1.5 s are ignored, because its peers may still be reconnecting.
- **Cost:** a successor starts on two mergers if the third would have a broken link.
- **Test:** `LastingPartitionTest.TheSuccessorAvoidsTheMergerThatIsCutOff` and `FollowersThatCannotReachEachOtherAreNoQuorum`.
