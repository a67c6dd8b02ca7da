# An encoder could not reconnect while no coordinator ran

- **Found by** an independent tester, a model, whose part was the operator's tools.
- **How it showed.** A reconnect with unchanged settings was refused for a channel from `channel create`, and at an ingest that had restarted.
- **Cause.** The ingest asked a coordinator unless the request equalled the stored one, and a restarted ingest had only one merger's configurations.
- **Fix.** A request within the channel's reservation needs no coordinator. A restarted ingest fetches each configuration from the channel's own mergers, and has a
  publisher repeat a request that came before it.
- **Cost.** None.
- **Test.** `IngestValidationTest.TakeoverWithinTheReservationNeedsNoCoordinator`.
