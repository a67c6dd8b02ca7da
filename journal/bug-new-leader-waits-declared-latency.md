# A slide show stalls for 2.3 s when its only video processor is paused (open)

**Found by** the developers, when they registered `extreme_sources` in CTest. 0.3.0 fails it in the same way.

**How it shows.** A channel with one frame per second has a fast video stage that declares 1.65 s. While the only video processor is paused, its first fallback frame is 2.3 s late.

**Cause, as far as traced.** At that moment the track's delay is the declared latency, not the measured one, which is the state of a new leader. The leader change itself was not logged.
A new leader estimates the delay from the timestamps of the pending units, which is too coarse at this rate, and assumes the declared latency if fewer than two are pending.

**No fix was tried.** Assuming a short delay instead would give a slow stage fallback after each leader change during a pause.

**Test.** `scenario.extreme_sources` is an expected failure for `stall`.
