# A stage that hung on one input stalled its output, and then fell back for 64 s

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** The output stopped for the declared latency plus 0.8 s, up to 5.8 s. A minute of fallback followed, beside three idle processors.
- **Cause:** The hedge hung on the same unit, and a stall that two processors showed was allowed the whole declared latency. That unit was also the hedge's
  first, so its hang looked like loading.
- **Fix:** Only a bursty stage may stall beyond 1.4 s. After a holder has missed its deadline on a responsive processor, a candidate without a result is
  replaced after twice the known start-up time, and that limit doubles each time.
- **Cost:** A video stage, or an audio stage that declares at most 2 s, now falls back when its latency jumps by over 1.4 s, even within `max_latency_ms`. The
  lease script `long_burst` expected a stall of 2.5 s there, which broke the promise of 2 s.
- **Test:** The lease scripts `hung_stage` and `long_burst`.
