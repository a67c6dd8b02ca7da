# The failover from an earlier release repeated events

- **Found by:** a tester, a model, who upgraded the active coordinator 3 s after a refusal and got two events.
- **Cause:** nodes repeat their last 10 s of reports at each registration. An earlier coordinator stores the events without the serial by which its successor recognizes a repetition.
- **Fix:** a node keeps a report for repetition only if its coordinator has peer protocol 4.
- **Cost:** the failure of an earlier coordinator loses the events that it has not stored, as in that release.
- **Test:** `EventsTest.ReportToACoordinatorOfAnEarlierReleaseIsNotRepeated`, seen to fail without the fix.
