# Small timestamp steps after a pause released held bundles early

- **Found by:** An independent tester, a model, whose part was the clients.
- **Symptom:** After a pause of 8 s, 20 steps of 400 ms released frames up to 6.8 s before their delay of 8 s had passed.
- **Cause:** Only a single gap of over 500 ms was excluded from a catch-up.
- **Fix:** The sum of all gaps is excluded.
- **Cost:** If both sources drop units during a stall, the delay hides that much less of it.
- **Test:** `PlayoutArrivalTest.SmallTimestampStepsAfterAPauseKeepTheDelay`, seen to fail without the fix.
