# An added pipeline removed face blur at a lost quorum

- **Found by:** An independent tester, a model, whose part was the other testers' leads.
- **Symptom:** An encoder that named no pipeline was broadcast unblurred after the operator had added a pipeline and two mergers failed.
- **Cause:** The successor resolved the empty pipeline name again, to the first pipeline of the new configuration.
- **Fix:** The successor copies the stored configuration. If it cannot, because it adds a source or needs more lanes, it is expanded with the stored
  pipeline name and languages.
- **Cost:** None.
- **Test:** `BroadcastConfigTest.SuccessorKeepsItsPipelineAfterAnotherBecomesTheDefault`.
