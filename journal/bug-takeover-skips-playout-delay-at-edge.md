# An edge released a cut-off takeover's frames before their playout delay

- **Found by:** an independent tester, a model, who checked a record of clients against the promises.
- **How it showed:** a second encoder took the old log over during a partition, while the first continued in the successor. Its frames were output 1.5 s after their capture instead of 10 s.
- **Cause:** an edge releases the rest of an incarnation no later than the successor's first bundle if the directory names one session for both. A cut-off leader cannot report a takeover,
  and the limit applied to every bundle.
- **Fix:** the limit ends at the first bundle whose sequence number goes back, or which is over 1 s newer than the successor's first.
- **Cost:** an edge decodes those bundles once more.
- **Test:** `PrecedingFeedTest`. It was not run without the fix. The tester's case had [a second cause](bug-skipped-history-has-no-playout-delay.md).
