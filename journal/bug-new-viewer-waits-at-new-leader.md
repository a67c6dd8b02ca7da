# A new viewer waited for most of the playout delay at a leader without history

- **Found by:** The simulator (`playout_delays` seed 12), run by a developer, a model.
- **Symptom:** A viewer that joined 0.3 s after an election had no bundle after 7.6 s, under a delay of 20 s.
- **Cause:** The leader had just joined, and started the edge's feed at the oldest join point that it had fetched so far. That was not due, and the feed never went back.
- **Fix:** While the leader fetches history and has no checkpoint that is due, it defers such a subscription, and chooses the join point again.
- **Cost:** A viewer that resumes at an edge without a feed waits for the same history, at most until the oldest checkpoint is due.
- **What remains:** A last copy does not defer. In a directed run that erased two replicas within 300 ms and paused the third, a new viewer waited 19 s with and without the fix. That was not traced, and the test was dropped.
- **Test:** `simulation.playout_delay_seeds`, seen to fail without the fix. Later changes alter that run.
