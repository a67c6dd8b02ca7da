# A leader whose links were reset did not hand over

- **Found by:** an independent tester, a model, whose part was replication and storage.
- **How it showed:** a firewall answered the ingests, or the edges, with TCP resets. The channel stalled for the whole 12 s.
- **Cause:** the merger counted only links that fell silent. A closed link looked like a peer that no longer needed it.
- **Fix:** only the dialing end knows the difference. After 250 ms, an ingest or an edge sends `ReportUnreachable` through the other mergers, which needs no coordinator. The merger counts those
  reporters like silent peers. It now hands over even while its third voter is away.
- **Cost:** ten small messages per second and broken link, through at most three mergers, and continued attempts to connect.
- **Test:** `LastingPartitionTest.ALeaderThatRefusesIngestsHandsOver` and `ALeaderThatRefusesEdgesHandsOver`.
