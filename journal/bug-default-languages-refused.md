# A publisher was refused for naming its pipeline's own languages

- **Found by:** An independent tester, a model, whose part was the client protocols, the edge and tokens.
- **Symptom:** With a grant that had a pipeline and no languages, a request for exactly that pipeline's languages got `unauthorized`.
- **Cause:** The ingest compared the request with an empty list.
- **Fix:** It compares with the pipeline's languages.
- **Cost:** None.
- **Test:** `PublisherAccessTest.RequestMayNameTheDefaultLanguagesOfAGrantedPipeline`.
