# An edit of a pipeline took its live channels off the air

- **Found by** an independent tester, a model, whose part was the operator's tools.
- **How it showed.** After a language was added, each restarted ingest refused the encoders of a live channel for a conflict of languages that they had not named.
- **Cause.** The ingest wrote its current configuration into every request of an ordinary token.
- **Fix.** A broadcast stores the publish policy that it started with, and tokens are checked against that until it ends. So an ordinary token still cannot take over a
  pipeline that only a grant allows. For a broadcast that an earlier release started, only an edit of the languages is covered.
- **Cost.** A pipeline name and its languages in each stored configuration.
- **Test.** `PublisherAccessTest.EditedPolicyAppliesOnlyToLaterBroadcasts`.
