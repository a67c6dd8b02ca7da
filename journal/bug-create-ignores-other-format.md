# `channel create` confirmed a format that it did not apply

- **Found by:** an independent tester, a model, of the operator's tools.
- **Symptom:** The command was repeated with `--format h264_aac` and succeeded, but H.264 publishers were refused.
- **Cause:** The formats were not compared.
- **Fix:** H.264 is refused for a synthetic channel. The reverse stays allowed, because a command without the flag is synthetic.
- **Cost:** None.
- **Test:** `AccessControlTest.CreationForH264IsRefusedOnASyntheticChannel`. It failed without the fix.
