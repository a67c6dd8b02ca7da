# One log for each broadcast

## Problem

A channel that loses two mergers forks into a new incarnation, and serves the old tail by salvage, last copies and carried units. That mechanism caused 85 of 356 bug files and 18 known issues,
most of those about lost data. Its root is one rule: a unit that was sent to the old log is never logged in the new one.

| Option | Strict for | Source lines, estimated | Verdict |
| --- | --- | --- | --- |
| Successors that overlap, with a splice | One failure | -2,000, +600 | Keeps the chain of incarnations and the last copy. The fallback |
| **A forced takeover of the same log** | One failure, and two with header-only voters | -4,200, +3,800 | Chosen. Raft, the write-ahead log, leases and the merge stay |
| Sealed segments in etcd | Two, with a coordinator | -7,000, +5,500 | Each leader failure needs etcd, and it still needs a forced takeover |
| The ingest as sequencer | Two, with a coordinator | -18,000, +14,000 | The fewest hops, and by far the largest change |

[The model](takeover-model.md) has corrected the protocol, and [its page](../models/README.md#the-forced-takeover) has the rules. This file is the plan for the switch. No part of the takeover is built yet.

## What exists

| Part | Where | State |
| --- | --- | --- |
| [Arrival stamps](arrival-stamps.md) | `UnitRecord::arrival`, `InputUnit::arrival` | In use. A replayed `InputUnit` needs nothing more |
| Rings of units | `client/unit_ring.h`, in `Publisher` and in the ingest's `SessionRings` | Filled and trimmed. Only tests call `list_replay` |
| Results for 5 s | `WorkHistory` | `ResumeLease` works below the committed position. A detached lease still ends after `lease_resume_timeout` |
| Timestamps of a cursor | `WatchRequest::last_timestamps` | Sent by the library and the player, and used at a successor |
| The splice | `roles/edge/splice.h` | `Precision::join_point` is in use. Only tests use `Precision::unit`, because the checkers require one content for each index |

## First: the shared declarations

One commit, before the four parts start, because nearly every file includes these headers.

| File | Addition |
| --- | --- |
| `base/core/identifiers.h` | `Term` is a `u32`, also in the clients' epochs: 12 high bits of generation number and 20 of election. A format 4 log is generation 0; refuse a takeover at the limit. A restored etcd can issue a number twice, so a generation also has a `ChannelId` from the incarnation counter, which is its id for clients and breaks ties |
| `stored/log_records.h` | `GenerationRecord{id, voters, shared_index, shared_bundle_ends, ancestors, released_bound}` and `LossRecord{end_sequence, first_timestamp, end_timestamp}`. `shared_bundle_ends` is by output. `released_bound` is the last timestamp that the sealed ingest had forwarded. The first record is structural. `ChannelSnapshot` and `LogBase` gain the ancestors |
| `stored/directory_entries.h` | `ChannelEntry::generations`: id, number, voters with boot ids, recovery leader. The timeline floor, the replaced sessions, the end and the stop stay, because they must survive a cut. `ReplicaState` gains the sealed and the trusted generation |
| `peer/takeover_messages.h`, new | `RequestTakeover`, `Seal`, `SealAnswer{boot_id, is_trusted, last_entry, commit_index, membership}`, `ConfirmSeal`, `SealIngest`, `IngestSealed{session, offset, forwarded_end, last_timestamps}` |
| `peer/stream_messages.h` | `ReplayRequest{next_sequence}`, `ReplayEnd{rejected}`; the generation and its ancestors in `SubscribeAccepted`; the subscriber's generation in `Subscribe`; `OutputLoss` |
| `client/client_messages.h` | `PublishReplayRequest{next_sequence}`, `PublishReplayEnd`, and `UnitsLost` for viewers. Old clients skip them, so `PublishRequest` must say that the client answers, and give its highest generation |

## Part 1: replication and the merger's side of the takeover

| Action | Files |
| --- | --- |
| Add | `channel/replication/takeover.{h,cpp}`: the recovery leader as a state of `Replica` (seal, confirm, fetch the most current log with `RecoveryFetch`, append the `GenerationRecord`, lead). `generations.h`: ancestors and shared lengths, without I/O. Scripts for each switch of the model in `tests/channel/replication/scripts` |
| Change | `replica.cpp`: no campaign without the generation's record. `recovery.cpp`: trust by generation, instead of `is_unverifiable` and the copying in `may_fetch`. `replica_log.cpp`: `truncate_from` keeps acknowledged units beyond a cut until their retention ends, in a side replica of the `LogStore`; `find_salvage_base` goes. `merge_state.cpp`: a `LossRecord` advances both sources like a gap, and needs a keyframe after it. `output_streams.cpp`: accept a cursor only within the shared length, and otherwise start at the join point before it |
| Delete | In `roles/merger`: `last_copy_reader`, `live_salvage_reader`, `carried_units`, `orphan_reporter`, `timeline_reporter`. `channel/merge/salvage`, `salvage_stamps.h`, `peer/live_salvage.h` |
| Cut | `output_streams`: `Salvage`, `publish_read_only`, `send_salvage`, `send_live_salvage`, `has_carried_end`, truncation and `UnverifiedEnd`. `hosted_channel`: `publish_last_copy`, `restore_acknowledged_units` and the carried units. `channel_leader`: `is_interrupted_` and the carried units. `merger.cpp`: `notify_predecessors`. `Placement::last_copy` |

Keep reading `EndRecord::is_interrupted` and decode-only `UnitRecord`s, which stored logs have. A stored log with an undecided tail gets a lossless takeover, and ends with fallback decisions.

## Part 2: input, from the publisher to the leader

| Action | Files |
| --- | --- |
| Add | `roles/ingest/input_seal.h`: the highest generation of each channel, which refuses the progress of lower ones. `roles/merger/input_replay.h`: from the `GenerationRecord` to `ReplayEnd`, `GapLogger` logs no gap, `BacklogPacer` admits at once, and what is still missing becomes one `LossRecord` |
| Change | `leader_stream.cpp`: progress below `settled_end_` is the signal to send `list_replay` before the window. The units keep their stamps. If the ring has a hole, `publisher_connection.cpp` asks the publisher, accepts those units below the validator's sequence, and stamps them anew. `SessionRings` answers for a closed connection too. `client/publisher.cpp`: answer from `ring_` without a second outcome, and stop treating `sequence_gap` as a lost incarnation. `input_opening.cpp`: a session that the log has lost resumes at its `first_sequence` with its offset, if the ingest confirms it. `outage_monitor.cpp`: send `RequestTakeover` after 250 ms without progress |
| Delete | In `roles/merger`: `inherited_timeline`, `carried_progress.h`. In `roles/ingest`: `incarnation_handover`, `reference_forwarder`, `unit_carrier`, `retained_units`, `outage_policy`. `client/reference_resender.h`, `peer/handover_messages.h` |
| Cut | `PublisherConnection::leave_incarnation` and `State::leaving`; `ChannelResolver::resolve_successor`; in `LeaderStream`, the references, `is_holding_units` and both lists of carried units; in the library, `leave_incarnation` and `PublishForwarded` |

Two parts of `inherited_timeline` must move first: `reserve_timestamp` with `choose_first_offset`, which is the durable floor for a takeover without a confirmed publisher, and `append_references`, which logs
`Replay::reference_frames` when no replica survives. `ReferenceFrame` stays for that. `PublishAsContinuation` and `lost_incarnation` are still accepted from old clients, and ignored.
Raise `lease_resume_timeout` to `min_replay_duration` only if takeovers are seen to outlast it, because a detached lease keeps its stage running.

## Part 3: output, from the edge to the viewers

| Action | Files |
| --- | --- |
| Add | `roles/edge/generation_follower.{h,cpp}`, with the steps that `ViewerSession` now calls on `SuccessorFollower`. A viewer beyond the shared length, or from a generation that is no ancestor, gets `WatchAccepted` and a `Splice`. `ViewerWriter::send_changed_bundle`, with a browser's conversion as in `FragmentCache::collect_first_frames`. A viewer joins no `WriteGroup` before `Splice::is_finished` |
| Change | `feed.cpp`: on a new generation, read the viewers' timestamps from the cache, then drop it beyond the shared length, in `BundleCache`, `ReleaseSchedule` and `FragmentCache`. A cache that had released nothing beyond it splices nobody. `relay_server.cpp`: close the subscribers, which subscribe again. `watch_resolution.cpp`: map a generation's id to its channel. `client/viewer.cpp` and `stream_client.js`: a hedge's timestamps are stale when it is accepted, so the client repeats a request that is accepted in another generation behind its own timestamps. `media/hls`: end the playlist at a lossy takeover |
| Delete | In `roles/edge`: `successor_follower`, `salvage_follower`, `timestamp_guard`. `adapters/directory/incarnations.h` |
| Cut | `FeedStatus` keeps `is_cut_off`, `may_be_cut_off`, `is_probably_cut_off` and `is_lost`. `FeedPool`: `get_salvage_feed`, `is_exhausted`, `has_due_output`, `discard_salvage_answer`, and most of `compute_status`. `evaluate_route`: both branches about successors and copies. `OutputCaughtUp`, `OutputEnded` except its stream, and `LeaderTracker::choose_leader`. The salvage in both clients, in `watch_command.cpp` and in `packager_messages.h` |

| The viewer's timestamps come from | Precision |
| --- | --- |
| Its request, or the edge's cache | `unit` |
| Nowhere: an old client at another edge | `join_point`, with `released_bound` |
| The HLS packager | None. All edges start the new playlist at the same bundle |

Viewers of one output at one position need the same changed bundles, so cache those by their `TrackTimestamps`. Otherwise thousands of viewers each decode a group of pictures at the same moment.
Stored broadcasts that had forked stay readable by `pin_incarnation`.

## Part 4: the coordinator and the checkers

| Action | Files |
| --- | --- |
| Add | `coordinator/channels/takeover_planner.{h,cpp}`: agree if no majority answers a probe, or after 1 s, within a `RetryPolicy` budget; choose the voters and the most current survivor; commit the generation; issue a further one if the recovery leader fails. Without the request of the publisher's ingest, only a lossless takeover may run. An event and a counter for each `LossRecord` |
| Change | `channel_lifecycle.cpp`: no successor and no `salvage_incarnation`; the entry keeps the expanded configuration. `replica_mover.cpp` and `evacuation.cpp`: no spare for a last copy. When the stored directory is converted, an interrupted entry becomes an ended one |
| Delete | `quorum_loss`, `last_copy_selector`, `timeline_handover`, `adapters/directory/orphans.h`, `LostIncarnation`, `OrphanReport`, and the fork's fields of `ChannelEntry`, which a converter still has to read |
| Checkers | `tests/simulation/cluster/{channel,log}_checker`, `tools/bench/{channel_ledger,output_verifier,track_monitor}` and `tests/audit/checker.py`. One rule replaces their exemptions: each viewer gets each acknowledged unit once and in order, unless a `LossRecord` names it and no reachable node held it; two viewers differ only beyond a shared length. Delete `check_salvage.py` |
| Tests to port, as strict | In `tests/simulation/checks`: `quorum_loss`, `unit_loss`, `known_loss`, `last_copy`, `live_salvage`, `lagging_replica`, `timeline_handover`, `reference_resend`. Their faults stay, and their expectation becomes the rule above. Tests of the mechanism alone go with it: `salvage_test`, `carried_units_test`, `retained_units_test`, `outage_policy_test`, `incarnations_test` |

## Order

1. The declarations. Then, at once: the checkers' new rule, `takeover.cpp` against scripts, the replay against `fake_cluster`, and the edge against `ScriptedMerger`. None needs another part.
2. The lossless takeover from end to end, behind the coordinator's choice between a successor and a generation. It needs parts 1 and 4 only.
3. The lossy takeover, with the replay and the splice, and then the one without a survivor.
4. One commit removes that choice and deletes the fork, once 20,000 seeds pass. If it is not deleted then, the project owns both mechanisms.
