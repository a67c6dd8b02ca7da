# The simulator took a merger that had just restarted to have been available for 2 s

- **Found by:** A developer, a model, when a new message changed the run of seed 233.
- **Symptom:** A false `skipped_unit`. The only merger with the units had been down for 7 s, and started 9 ms before the viewer left the incarnation.
- **Cause:** The checker samples the nodes' faults when a unit is published. The channel's publisher had restarted, and sent nothing during that downtime.
- **Fix:** A node also counts as unavailable for 2 s after its process has started. The product is unchanged.
