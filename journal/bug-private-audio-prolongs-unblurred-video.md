# A publisher prolonged an exemption from face blur

- **Found by:** an independent tester, a model, who reviewed the fix of [lost settings](bug-created-settings-shed-by-publisher.md).
- **Symptom:** `channel create` chose a pipeline with unblurred video and a private audio stage. The next show, with an ordinary token, was unblurred too.
- **Cause:** A pipeline was inherited if any of its tracks was private. That also held for a video stage that blurs nothing, because video stages are private by default.
- **Fix:** An H.264 pipeline is inherited only if its video is private and it has the private video stages of `publish_pipeline`. The coordinator records that in the entry.
- **Cost:** One field in the entry. A user's video stage counts as the same only with the same parameters, so a stricter variant of it ends with its broadcast too.
- **Test:** `BroadcastConfigTest.OnlyAPipelineWithThePrivacyOfThePublishPipelineOutlastsItsBroadcast`, `VideoPrivacyTest` and `CreatedChannelTest.PublishersEndKeepsAllSettingsButAPipelineWithoutPrivacy`.
