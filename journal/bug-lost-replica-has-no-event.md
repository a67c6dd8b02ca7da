# A lost replica had no event

- **Found by:** a tester, a model, that used the dashboard as an operator would.
- **How it showed:** a channel was `under_replicated` without the documented `channel.degraded`.
- **Cause:** the monitor left this problem out, because one failed merger would cause hundreds of events.
- **Fix:** it is announced after 10 s, which outlasts a repair or a restart. It does not keep another problem's incident open: a second stall during days without a third merger would otherwise have no event.
- **Cost:** a channel that recovers from a stall on two replicas gets `channel.degraded` instead of `channel.recovered` if the third has been missing for 10 s.
- **Tests:** `EventsTest.ALostReplicaIsAnnounced` and `ALostReplicaHidesNoLaterProblem`, both seen to fail without the fix, and `AReplicaThatReturnsSoonIsNotAnnounced`.
  `operations.dashboard_faults` checks it in Chromium, and was seen to fail on 0.3.0.
