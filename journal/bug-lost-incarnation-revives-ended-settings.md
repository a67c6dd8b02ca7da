# Any `lost_incarnation` revived the settings of an ended channel

- **Found by:** An independent tester, a model, whose part was the other testers' leads.
- **Symptom:** After `channel end` of a channel that was created with an unblurred pipeline, an ordinary token got that pipeline by naming any lost
  incarnation.
- **Cause:** The ingest and the coordinator took the publisher's word that it continued a broadcast.
- **Fix:** Both ask only the directory entry, through `get_operator_settings` and `is_broadcast_running`. `channel end` marks the entry. The ingest
  also refuses a request that was authorized before the end and admitted after it.
- **Cost:** One more field in the directory entry.
- **Test:** `CreatedChannelTest.LostIncarnationRevivesNoEndedSettings` and `.RequestThatIsAdmittedAfterTheEndIsRefused`.
