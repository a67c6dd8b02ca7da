# A new merger without links to the edges or to a pool kept live channels

- **Found by:** an independent tester, a model, that ran the whole cluster under load and faults.
- **How it showed:** viewers got nothing, or only fallback, while the channels were listed as healthy.
- **Cause:** as for [the ingests](bug-unreachable-new-merger.md).
- **Fix:** edges report like ingests. A merger also counts the running processors that it has dialed in vain. It refuses handovers at once, but gives up its own leaderships only after 500 ms,
  so that processors that have really failed move no leadership.
- **Cost:** while most of a pool is dead and no coordinator says so, no merger accepts a planned handover.
- **Test:** `LastingPartitionTest.AMergerThatNoEdgeHasReachedDoesNotLead` and `AMergerThatHasReachedNoVideoProcessorDoesNotLead`.
