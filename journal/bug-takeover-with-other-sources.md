# A takeover that could not publish replaced the working publisher

- **Found by** an independent tester, a model, whose part was the client protocols.
- **How it showed.** An encoder with audio replaced the publisher of a channel without audio, and was then refused itself. So did requests with invalid rates.
- **Cause.** Rates were validated only at admission, and sources only at the first unit.
- **Fix.** The ingest validates the rates of every request, and refuses a new session that declares a source which the live channel lacks.
- **Cost.** A session that declares such a source and never sends it is refused too.
- **Test.** `IngestValidationTest.TakeoverThatCannotPublishReplacesNobody`.
