# The end of a fallback looked like a new failure

- **Found by:** a tester, a model, that restarted a dead processor after 28 s.
- **How it showed:** the timeline said "tracks left video-processor-0: connection closed" at the time of the restart.
- **Cause:** a move was recorded at its grant, with the reason for which the previous lease had ended.
- **Fix:** a move that ends a fallback says so, and names the old reason as an earlier one.
- **Test:** the lease script `move_after_fallback.txt`. Its last line had only the old reason before.
  `operations.dashboard_faults` checks it in Chromium, and was seen to fail on 0.3.0.
