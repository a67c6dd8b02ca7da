# A request that preceded the channel's settings was judged without them

**Found by** a tester (a model), as two bugs.

1. After a restart of all nodes, the publisher of a name's second show got the final error `invalid_request`, for a playout delay that it had never asked for. An ingest without a view had
   authorized its unrestricted request without the settings of `channel create`, and then compared it with the live channel. 0.3.0 does not inherit these settings, so this was a regression.
2. After a restore from an edge's view, a start that waited for the mergers began without its playout delay. Its configuration had been built before the mergers supplied the name's settings.

**Fix.** The ingest and the coordinator each note that the settings were missing, and answer `unavailable` once they have arrived. The publisher's retry then gets them.

**Tests**, both seen to fail: `PublisherAccessTest.UnrestrictedRequestIsRepeatedIfTheSettingsArriveAfterIt` and
`IdleSettingsRestoreTest.StartThatWaitsForTheMergersAfterARestoreFromAnEdgeDoesNotDropThem`.
