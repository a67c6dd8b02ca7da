# A planned move to a model that loads for seconds froze the output

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** `channel set`, or a processor that joined, stopped the output twice for up to 1.45 s, although the old instance was healthy.
- **Cause:** The wrapper answers decode-only frames without its model, so the candidate seemed warm. The holder's results then waited for it while it loaded,
  and again while it worked off its backlog.
- **Fix:** A move waits only for a candidate that is within 200 ms of the holder's latency. One whose latency has stopped falling is awaited once, within the
  declared latency; such a move could previously wait for ever.
- **Cost:** A video candidate that misses its first frame takes over at a later keyframe.
- **Test:** The lease scripts `move_to_loading_program` and `move_to_slower_processor`.
