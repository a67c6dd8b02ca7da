# Scenarios that nobody tuned for

**Problem.** The scenario files share their rates, timeouts and cluster shapes, and the simulator draws from a similar
range. Defects outside that range were invisible to both.

**Method.** Three sets of small scenarios ran on real processes, on a machine with a load average of 30 to 140: several
hundred random combinations of every key, each action repeated on each role and on a zone (66), and 39 extreme values.
The 66 passed. `planned_removals` and `extreme_sources` keep the combinations that failed.

| Combination | Result | Fix |
| --- | --- | --- |
| Two of three mergers drain together, or one drains without a coordinator | Both exited at once, and the log lost its quorum | A draining merger stays, up to its 20 s, while its vote may be needed |
| A coordinator is drained and replaced | The launcher gave the new one an address that no node knew, so etcd could never restart | It takes over the old address |
| A publisher pauses for good | Its last acknowledged units waited forever for the other source | Gaps are logged after 60 s. Ending the stream instead would drop an idle encoder |
| One frame a second, audio ahead | Frames were rejected as late | The silence timeout is at least two unit intervals |
| Playout delay above the retention, and an edge fails | Cursors had expired before they were read | The delay is added to the retention |
| A stage that declares 1.5 s bursts loses its only processor | 2.4 s of silence | Fallback after 1.2 s without a reachable processor |
| An edge can receive but not send, and a channel changes its leader | Its viewers froze for 5 s: the heartbeats still arrived, and its new subscription was lost | A node tells a peer that it finds silent. The edge then redirects the viewers of feeds that have stopped: 4,936 to 291 ms |
| One merger is dead for good and another restarts | The benchmark gave up after 15 s; the lost timeout is 10 min | It declares the dead merger lost, as an operator would |
| A new incarnation follows a quiet publisher | The checker blamed the frames before the first keyframe | They belong to the outage |

Left as they are: fewer than three mergers admit no channel; a group of pictures has at most 1,200 frames; a publisher
that is disconnected for over 60 s cannot resume; and below half a frame a second the natural gaps of a channel count as
`late_resume` during a processor fault.

## Missing units on a starved machine

One `rebalance` run that was 39 s behind, with 20 s of retention, reported `missing_unit`. Expired cursors were the
guess. Pinning 120 of its channels to one core, with 3 s of retention, showed two causes:

1. The first run had no expired cursor. Clients were so slow that 5 s passed between their connect and their request.
   That timeout was the final error `invalid_request`, so 51 live publishers stopped and left their last units behind.
   Edges did the same to viewers. It is now `unavailable`, which clients retry.
2. The second run fell further behind, and cursors did expire. The viewers got `cursor_expired`, and the report of
   missing units now quotes that error.

No viewer skipped a bundle: the client checks each index. It now also checks the cursor of its first acceptance.
