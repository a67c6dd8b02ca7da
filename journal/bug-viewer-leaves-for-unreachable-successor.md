# A viewer left its incarnation for a successor that it could not read

- **Found by:** the simulator: seeds 880127 and 901471 reported `skipped_unit`.
- **How it showed:** the successor lost its mergers too. A more current copy of the old log returned during that outage, but the viewer got none of its units.
- **Cause:** the edge moved a session to a successor that it suspected to be cut off, only so that the viewer was advised to hedge. The session then waited there without being accepted.
- **Fix:** the session stays in the old incarnation, and gives that advice from there. It moves when the successor has a bundle, or in order to be redirected.
- **Cost:** none.
- **Test:** `MergerOutageTest.ViewerGetsTheUnitsOfAMajorityThatReturnsWhileTheSuccessorIsUnreachable`, seen to fail without the fix.
