# An edge that was cut off said that a live channel did not exist

- **Found by:** An independent tester, a model.
- **Symptom:** A viewer got `unknown_channel` for a new name, and the end of the previous show for a name that was published again.
- **Cause:** The edge trusted its directory view, however old.
- **Fix:** Without a responsive coordinator, it redirects such a first request to another edge. A later request gets the answer of the view, because no edge may have a coordinator.
- **Cost:** One redirect. HLS and viewers that decline redirects still get the old answer.
- **Test:** `ViewerSessionTest.EdgeWithoutACoordinatorAsksAnotherAboutAnUnknownOrEndedChannel`.
