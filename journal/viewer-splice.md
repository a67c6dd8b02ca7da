# Taking viewers across a takeover

## Problem

After a lossy [takeover](one-log.md), an edge's cache and its viewers can be beyond the bundles that the new log shares. Each viewer must still get each unit once, in order and
decodable, at this edge or another, and thousands of them reach the cut at the same moment.

| The plan | Built instead | Why |
| --- | --- | --- |
| Drop the cache beyond the shared length | Replace the feed. The new one copies the shared bundles, and viewers drain the old one | No cache, schedule or write group is truncated under its readers. Under a delay, the old feed can hold units that the new log has lost |
| The merger judges cursors by generation | It only names its cuts, and the edge judges | Relays and cursors from other edges need that logic at the edge anyway. It costs one more round trip for each edge |
| Each viewer runs a splice that collects reference frames; cache the results by timestamps | The splice only chooses a `BundleEdit`, and the feed builds each edit once from its cache | Viewers with different timestamps share edits, a rendition can change during the splice, and a client cannot fill the cache with crafted timestamps |
| A second precision, `join_point`, for clients without timestamps | The same splice, after `released_bound` | Released clients understand decode-only frames, so they need not wait for a keyframe |
| A message for losses beside the bundles | The video part carries them | Replays, relays and delays then keep them in order |
| Every generation is an incarnation | Only lossy ones | A lossless takeover is an election to viewers, and ends no playlist |

## Wrong guesses

All of these passed the tests against a scripted merger, and failed in the simulator.

| Guess | What happened | Rule |
| --- | --- | --- |
| A caption lags its audio by at most 2 s | 5 of 1,500 seeds missed or repeated captions. One lagged by 9 s | A splice waits 30 s for the next caption. The cache keeps the timestamps of what it has evicted. A viewer that has the audio of a lost range is still told if it lacks the captions |
| The new leader has the keyframe before the cut | It starts with only the head of the log, so a viewer lost one frame | A subscription for references waits for the history |
| An edge whose leader answers is not cut off | With all three mergers on its side of a partition, it kept its viewers for the whole 4 s | Without a coordinator, an edge whose feed is idle for 500 ms advises its viewers to hedge |
| A splice can read the new log from its shared length | That can be far behind the viewer, in history that the leader lacks: a gap of 10 s, or `cursor_expired` | It searches backwards from the viewer's index by timestamp |
| A further takeover can start from where the viewer seeks | That position is in a generation which the viewer has never read | It starts from the viewer's own cursor again |
| Epochs keep increasing across a cut | The old side leases a track anew, while the new side resumes the earlier lease or adopts its results: 19 of 80 double failures | The pair of generation and epoch increases. Cold leases would lengthen the gap, and would not cover the adopted tail |

## Not solved

- A cursor from a generation that is no ancestor has no known shared length. The search ends 64 bundles before the last known one, which is an estimate.
- A client that cannot hedge stays at an edge on the side of the replaced mergers until the partition ends. A redirect would move every viewer of a paused source whenever the coordinators are down.
- HLS playlists end at a lossy takeover, because edges have released different bundles under the same URLs.
