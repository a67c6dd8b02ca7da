# `channel create` ignored `security.publish_pipeline`

- **Found by:** An independent tester, a model, whose part was installation, upgrade, restore and the control plane.
- **Symptom:** After `channel create` without `--pipeline`, an ordinary token was broadcast without face blur.
- **Cause:** The channel got the first pipeline of its format, which then counted as the operator's choice.
- **Fix:** With credentials, an H.264 channel gets the publish pipeline. If the cluster has none, the command fails.
- **Cost:** Coordinators need the `[security]` table of the configuration too.
- **Test:** `BroadcastConfigTest.CreateWithoutAPipelineGetsThePublishPipeline`.
