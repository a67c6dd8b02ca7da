# `channel end` ends no viewer without a publisher and a quorum (open)

- **Found by:** an independent tester, a model, that read the live salvage.
- **How it shows:** the publisher and two mergers fail, and the operator ends the channel. Live viewers wait for their last frames and the end.
- **Cause:** the log has no end record and no successor, so `LastCopyReader::publish` gives the live salvage no end.
- **Not done:** ending the salvage there. The absent mergers may hold later acknowledged units, and viewers would get a clean end without them. The last copy must first compare itself with what the ingest has acknowledged.
- **Test:** the expected failure `end_without_quorum_outputs_nothing`. A paused or crashed publisher in the simulator did not show it; the difference is untraced.
