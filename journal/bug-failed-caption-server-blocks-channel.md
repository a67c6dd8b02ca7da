# A failed caption server kept channels from starting

- **Found by:** An independent tester, a model, whose part was leases, stages and privacy.
- **Symptom:** While a caption server kept exiting, no channel of its pipeline started, and a live one never continued after it lost two mergers.
- **Cause:** A start waited until every track had a lease, and a stopped server refuses each offer with a stage error.
- **Fix:** A track that has had a stage error no longer delays the start. It falls back and retries, as in a live channel.
- **Cost:** A channel with a broken stage starts in fallback, which `channel inspect` explains, where its publisher used to retry.
- **Test:** The lease script `stage_error_at_start.txt`.
