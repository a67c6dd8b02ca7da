# A repeated `channel create` held nothing

- **Found by:** An independent tester, a model, whose part was installation, upgrade, restore and the control plane.
- **Symptom:** A second `channel create` after 52 s was confirmed, but the channel ended 8 s later, and its publisher got the defaults.
- **Cause:** The 60 s run at the channel's leader, which was not told.
- **Fix:** Each `channel create` increases `ChannelEntry::hold_version`, which restarts the leader's timeout. If the leader has just ended the
  channel, the next stream still inherits the settings.
- **Cost:** One more field in the directory entry.
- **Test:** `BroadcastConfigTest.RepeatedCreateReachesTheLeader` and `InputStreamTest.RepeatedCreationRestartsThePublisherTimeout`.
