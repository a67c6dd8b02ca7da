# A zone's partition stalled viewers that do not hedge for 2.6 s

- **Found by:** An independent tester, a model, that ran a cluster in three zones.
- **Symptom:** The zone's edge sent heartbeats without output, and redirected its viewers only after 2.5 s.
- **Cause:** It still reached one merger, so it waited for the coordinator to confirm the failure of the other two. It had lost that coordinator, or the coordinator was in the same zone and could not write.
- **Fix:** Without a coordinator it waits 1 s. With one, viewers that cannot hedge are redirected after 1.5 s without a confirmation or a successor.
- **Cost:** Such viewers may reconnect needlessly during a lost quorum that has no successor by then.
- **Test:** `NativeSessionTest.EdgeInAMinorityZoneRedirectsAViewerThatCannotHedge`, seen to fail without either part of the fix.
