# Partitions whose minority keeps a log's quorum

**Found by** a tester (a model), as three bugs.

**`high_sequence_backup_skips_playout_delay`, fixed.** A backup took the cut-off log over, and its frames had a delay of 6 s instead of 10. An edge releases a predecessor's bundles no later than the
successor's first, up to a takeover, which it recognizes by a lower sequence or a later timestamp. This backup had a higher sequence, and the successor had started two months ahead.
The edge now applies that rule only if the successor has kept the offset. Otherwise a restarted merger can hold those bundles for up to one delay longer. The script showed the bug in 4 of 4 runs, and passed with the fix.
`DelayedPredecessorTest`, seen to fail without the comparison of the offsets, has replaced it.

**`staggered_partition_timestamps_regress`, [fixed at the edge](bug-successor-overlaps-predecessor.md).** The coordinator decides once, at the successor's start, whether a backup's ingest is cut off. One that is cut off 0.7 s after the mergers still looks connected,
and viewers go back by the partition's length. Starting at the floor whenever a backup waits would make every lost quorum of such a channel jump by two months.

**`partition_without_edge_stalls`, open, also in 0.3.0.** The publisher gets acknowledgements from the minority, so no ingest asks for a successor, and no edge reaches the output. No fix was tried.
The leader knows that it reaches no edge and could stop acknowledging, but live viewers would skip what it had acknowledged until then.
