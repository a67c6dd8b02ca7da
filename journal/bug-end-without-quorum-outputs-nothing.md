# `channel end` ended no viewer without a publisher and a quorum

- **Found by:** two independent testers, both models.
- **How it showed:** the publisher and two mergers failed, and the operator ended the channel. Live viewers waited for their last frames and the end. If the two mergers had been removed first,
  they had the frames, and waited a minute for the end.
- **Cause:** the log had no end record and no successor, so the last copy gave the live salvage no end, and no id was reserved for it. After the removal, the edge kept the feed's mark of an interruption.
- **Fix:** an ingest reports its acknowledged timestamps whenever a connection leaves a channel. After `channel end`, a last copy that has those units serves the salvage and the end. One that
  lacks them waits for the quorum, because a clean end would hide the rest. The edge awaits no successor of an incarnation that an operator has ended.
- **Cost:** one message to the coordinator per closed connection.
- **What remains:** without that report, as when the ingest fails too, no running node knows whether the copy is complete, and viewers wait. If the publisher had reconnected earlier, the older report
  counts instead.
- **Test:** `OperatorEndTest`. The real-process case `end_without_quorum_outputs_nothing` failed before, passes now, and is deleted.
