# Recording as leased work

**Problem.** A show was gone 60 s after its end. ffmpeg on HLS could record one, but lost 240 of 600 frames when an edge died, and had no subtitles. The aim: each released frame once, in every language, while
nodes fail, with constant memory, and without any effect on live viewers.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Who records? | A sixth role needs its own certificates, feeds, splice and launcher. An edge has all of that, and the HLS packager | An edge. `--exports-only` gives the isolation of a role for one condition in the topology |
| What does it read? | `HlsStream` would give the segment numbers of live HLS, but it repeats frames after a takeover and drops 7 s after a jump of the timestamps | One viewer per output, spliced like any other, which feeds `Rendition` directly |
| Blocking or not? | libcurl's multi interface and callbacks, or a thread for each export | Threads. Backpressure is then a socket that nobody reads, and a stalled store holds up only its own recordings. Every error restarts the attempt, so a retry and a failover are the same code |
| How is a paused recorder fenced? | `If-Match` on playlists has no equivalent in a directory: with `flock`, a paused holder blocks its successor, and a check before `rename` races | No object is ever replaced. The index is a log of create-only objects, by `If-None-Match` or `link` |
| Playlists while it grows? | Rewriting 14 of them every 2 s writes 1.6 MB per segment on average over two hours, more than the media | Edges derive them from the index. An entry repeats its chunk of up to 64, so a reader of two hours needs about 80 requests, 56 of them in parallel batches |
| Where are leases stored? | In etcd, with a commit for each move | Nowhere. Safety is the store's job, so a new coordinator adopts what edges report, and a fenced holder reports the epoch to exceed |
| How long does the log keep output? | Until the recorder's cursor has passed, which needs a message to the mergers and makes disk use unpredictable | A fixed `max_backlog_s`, which is just a longer retention that admission already counts |
| Rewinding in `index.m3u8`? | A low-latency player would reload 3,600 segments four times a second, and depend on the store | A second playlist, `dvr.m3u8`. The bundled player changes its source |
| Pushes | A second way to fill withheld video and missing audio | The HLS packagers, with a muxer that collects their samples. It adds one part, 270 ms |

A successor starts with new packagers. Without a warm-up, their audio would overlap the last segment by two or three frames of silence, so checkpoints are at least 4 s before the recorded end.
The test compares the checksums of all segments with those of an uninterrupted recorder.

## Wrong guesses

| Guess | What happened | Rule |
| --- | --- | --- |
| What a viewer gets is each frame once | After each cut, ffmpeg decoded 13 to 16 frames twice. They are the new log's references, which a viewer does not show, but a fragment cannot hide | The recorder holds the frames since the last keyframe, and replaces them by the references. That costs 2 s of delay. References of a raw fallback stay hidden frames, because they must not replace processed ones |
| A successor always gets the same segment boundaries | After a takeover without a surviving log, the replayed frames have other keyframes. The segment that contained the recorded end was appended whole, which repeated 1.8 s of video and its cues in 4 of 8 recordings | The successor splits that segment at the recorded end, and prepends the references as hidden frames. Replacing the last segment instead would change a playlist that rewinding viewers have read, and could replace pictures by black |
| A cache of 1 s for the coordinator's answer is harmless | `channel stop` and an immediate `channel allow` served the stopped recording's playlist | The edge checks its own stops when it answers |
| The coordinator knows when a log has expired | Its working view could not prove a removal, and a wrong answer would end a live recording | The flag only allows the recorder to give up once the edge refuses too |

## The edge fails with all three mergers

An audit killed a recorder's edge together with a channel's three mergers, and restarted them 5 s later. Each symptom had a cause of its own.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Gaps of up to 5 s, although the live viewer had every frame | They were real. A recorder has not stored its last 2 to 7 s, and the new log starts only 5 s before the fault. The successor asked the old mergers while they were down, and went on | It waits for them |
| A gap's length was too large | It counted from the last packaged frame, and ignored the 2 s that the recorder holds | It counts from the last received unit of each source |
| Up to 15 s more black than the live viewer had | The new log replays what live viewers already have as fallback. An archive was read only for a lost range, and only 4.5 s beyond it | An export reads the archive up to the end of the replay |
| One segment dated 1970 | The black frame that starts a gap had no time of day | It gets that of the next bundle |
| All later segments dated 1970 | A splice can start with a bundle that has only the loss notice. The packager dropped it, with the only message that has the time of day | It keeps that bundle's metadata |
| Three cues at a wrong time for late viewers | Their timestamps were right, but their 15 frames were lost for lack of references, so the checker compared them with an earlier frame. That run predates the [fix of the archive readers](../src/roles/edge/archive_follower.cpp) | None |

| Option for the missing seconds | Why not |
| --- | --- |
| Longer rings for recorded channels | The replay would still be fallback. Processing it would delay the live viewers |
| Fill the gap later | Rewinding viewers have read those playlists, and the index only grows |
| Restart the attempt until the archive answers | That discards the frames that the recorder holds, so a merger that never returns would cost more than before. Only the reader reconnects instead |
| Wait until the mergers are `lost` | That takes 10 minutes, and the new log's first seconds expire after 2 |

In three runs of the audit afterwards, no recording had a gap or a wrong date, and the extra black of a whole run was at most 1.9 s, against up to 12 s in the five runs before. That rest is the time since the archive's last checkpoint: a restarted
merger does not know that its later entries are committed. The ingest knows the term and the released time that would prove it, but those would have to pass through the seal, the cut and the edge. We did not add that.

## A fence for pushes

A lease that expires by itself would end all pushes when all coordinators fail. Delaying each new grant until the old holder must have stopped would lengthen every failover from 0.3 s to almost the 5 s that are allowed.
Instead, an edge stops its pushes when the view that it fetches from a merger lists it as down, which only an active coordinator can have written. That took 4.3 s after a silent cut, of which the successor pushes for about 3.

## Thumbnails

The feed of a thumbnail stayed for 5 s, which cost an otherwise idle edge 35 ms. It now closes after 100 ms. The rest is mostly decoding: 72% of the time for a 720p keyframe, against 20% for scaling and 8% for the JPEG.
`SWS_FAST_BILINEAR`, `SWS_AREA` and fixed Huffman tables each gained under 7%, and made larger files. A first measurement compared one phase without requests and one with them, and gave the mergers -12 to 19 ms; alternating short phases gives 0 to 1 ms.

## Measurements

[The manual](../docs/integrating/recording.md#measurements) has the figures. The whole cluster ran on four cores that compilers shared, at a load average of 55 to 130, so the delays say little.

- The p99 of other channels was no better than 22 ms with recording, against 16 to 24 ms without. It was 66 and 90 ms in two of three runs on the viewers' edge. We did not trace that. A guess: the 16 channels come from one
  encoder, so all their segments end at the same moment. The target of at most 10% with 500 channels is not shown: that many did not start on the busy machine.
- A channel costs 5 to 8 ms of CPU time a second, less with more channels on the edge. There is no profile of it yet.
- Anonymous memory of an edge with 12 recordings, every 20 s: 166, 198, 206, 210, 212 and 213 MiB, and 216 to 217 from 140 to 220 s. No longer run was made.

## Not solved

- A recording does not go back for lost units whose holder returns after its wait has ended.
- If a replayed log has a segment boundary at the recorded end, but other video and no keyframe there, the pictures are damaged up to the next keyframe. That needs a keyframe interval above 2.1 s, and has not been observed.
- Each output's connection carries the video too, so five languages copy it five times within the edge.
- The files of a replaced recorder that no entry lists, and the superseded entries of a chunk, stay until the recording is deleted.
- A playlist of two hours has 330 kB, and more with session tokens. There are no delta playlists.
