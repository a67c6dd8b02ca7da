# A publisher removed the settings of `channel create` by publishing again

- **Found by:** An independent tester, a model, whose part was the other testers' leads.
- **Symptom:** A stop and start of the encoder removed a playout delay of 8 s.
- **Cause:** The settings belonged to one broadcast, which the publisher can end.
- **Fix:** Each new broadcast of the name inherits them, until an operator ends or stops the channel. An ended entry with such settings stays for at
  least 60 s, the time for which `channel create` holds them. An H.264 pipeline without a private stage is not inherited, because a publisher could
  otherwise keep that exemption for good. Settings without any time limit would need a new kind of directory object, and commands to list it; a grant
  serves that purpose.
- **Cost:** With a retention below 60 s, the last entry of a created channel is listed for 60 s.
- **Test:** `BroadcastConfigTest.OperatorsSettingsOutlastStreamsUntilTheOperatorEndsThem` and
  `CreatedChannelTest.PublishersEndKeepsAllSettingsButAPipelineWithoutPrivacy`.
