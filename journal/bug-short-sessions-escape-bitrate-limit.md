# Short sessions escaped a token's bitrate limit

- **Found by:** An independent tester, a model, who reviewed the measurement per session.
- **Symptom:** A publisher that started a new session every 1.5 s sent three times its token's limit for 30 s, and was never refused.
- **Cause:** Every session emptied the measurement that a refusal needs, and none exceeded the burst of 4 s alone.
- **Fix:** Once a channel is in excess, only the next session starts with an empty measurement. Later ones continue it until the excess has drained.
- **Cost:** A session within its limit that follows two or more sessions in excess inherits up to 4 s of their burst, so its first keyframe can get it refused.
- **Test:** `SessionRateTest.SessionsThatEachStayWithinTheBurstAreRefusedTogether`, which failed without the fix.
