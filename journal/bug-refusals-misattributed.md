# `channel.refused` counted other channels' refusals

- **Found by:** An independent tester, a model, whose part was installation, upgrade, restore and the control plane.
- **Symptom:** Of six refusals of three channels, three were attributed to one channel and reason.
- **Cause:** All suppressed events shared one summary, which kept the fields of the first.
- **Fix:** Each channel and reason has its own summary. Beyond the limit each reason has one, which names a channel only if all its refusals share it.
- **Cost:** At most 45 events of refusals per 10 s instead of 21.
- **Test:** `EventsTest.RefusalsOfAnIngestAreLimitedAndCarryOnlyValidNames`.
