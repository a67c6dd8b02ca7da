# Viewers wait for a last copy that must be read from disk (open)

- **Found by:** seed 860233 of the simulator's `double_failures`, with a gap of 2.05 s.
- **How it shows:** two of a channel's mergers lose power, and one returns after 0.2 s. The successor is live after 0.8 s, but live viewers first get the rest of the old log.
- **Cause:** the restarted merger serves the last copy, and has no cache. Its replay for the edges took 0.8 s, and the salvage 0.2 s more. Each edge's subscription and the salvage read the
  head of the log separately, which by its size accounts for that time on a disk of 4 MB/s.
- **Not tried:** one read that they all share. No fix has been attempted.
- **Test:** the expected failure `known_issue.simulated_slow_last_copy`.
