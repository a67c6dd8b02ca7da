# A repeated `channel create` dropped the bitrate limit

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** After a repetition without flags, the playout delay held, but any bitrate was accepted.
- **Cause:** The limits were overwritten with the absent flags.
- **Fix:** A repetition inherits them like the other settings.
- **Cost:** None.
- **Test:** `AccessControlTest.RepeatedCreationKeepsTheBitRateLimit`. It failed without the fix.
