# A zone's partition stalled the channels of its ingest for over 2 s

- **Found by:** An independent tester, a model, that cut one of three zones off while clients reached all of them. Every channel kept its quorum.
- **How it showed:** Gaps of 2.2 to 2.6 s if the zone had the active coordinator. Gaps of up to 2.3 s if it had the channel's leader and the publisher did not hedge.
- **Cause:** The ingest waited for the answer of a coordinator that still sent heartbeats but could commit nothing. Without a coordinator, it counted only the time since the cut-off leader had resigned.
  Edges had been fixed for both.
- **Fix:** The ingest redirects its publishers after a stall of 1.5 s if the coordinator confirms no failure of the unreachable majority, and after 1 s if it reaches no coordinator either.
- **Cost:** If two mergers hang and the coordinator needs over 1.5 s to confirm it and to start a successor, a publisher reconnects once without need.
- **Test:** The first two of `OutagePolicyTest`, which were seen to fail without the fix. The tester's cases then had gaps of up to 1.8 s and 1.0 s, in one run each.
