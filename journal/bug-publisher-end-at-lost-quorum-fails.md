# A publisher that ends its stream at a lost quorum gets an error (open)

- **Found by:** a model, in a sweep of the simulator.
- **How it shows:** the publisher gets `channel_ended` while its last units are unsettled, about 2 s after the quorum was lost.
- **Cause:** the last copy reports the uncommitted end, so the incarnation becomes `stopping`. The ingest takes that state for an operator's stop, which is final.
- **Why it is open:** waiting instead would keep the publisher for 10 minutes if the mergers never return, and then start a successor after the viewers have got the end. No fix was tried.
- **Test:** `KnownErrorTest.PublisherThatEndsDuringAShortOutageOfItsQuorumGetsACleanEnd` is skipped while the bug shows.
