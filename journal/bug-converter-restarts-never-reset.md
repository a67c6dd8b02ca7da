# The second failure of both converters ended a show

- **Found by:** An independent tester, a model, who killed the converters of a running stream.
- **Symptom:** The encoder was refused at the fourth failure of any converter, however long the show had run.
- **Cause:** Audio and video shared one count, which never fell.
- **Fix:** Each source may fail three times in 10 minutes.
- **Cost:** A stream that crashes its converter less often than that is never refused. Each loss is still reported.
- **Test:** `StreamNormalizerTest.RestartsAreLimitedPerSourceAndExpire`, which failed with a shared count.
