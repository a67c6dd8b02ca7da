# The promise checker and load generator

**Problem.** One process must verify 8,000 outputs, or feed 19,200 viewers at 50 Gbit/s, beside the cluster that it
measures, and the same code must run as hundreds of independent processes.

| Decision | Alternative | Why |
| --- | --- | --- |
| Send times, payloads and ideal release times are pure functions of the scenario | Record what was sent, or start each clock at admission | Threads and shards share nothing, and a stalled publisher cannot hide delay. The cost is a short backlog at admission |
| Pairing is checked by local conditions on each bundle | Replay the rule over the source | A replay loses its position when a unit is rejected. The tests build histories by replay, so the two forms check each other |
| Acknowledged and delivered units are range sets, compared at the end | Match each unit as it arrives | Output can arrive before its acknowledgement, and memory depends only on the number of holes |
| One pinned verifying viewer per incarnation | Follow the live stream and fetch the remainder | Every incarnation is read the same way. The audience covers the live discontinuity |
| A shard records one digest per foreign output | One digest per block | An estimated 35 bytes per output instead of 120 |

**Cost**, on an idle 32-core machine: 1.3 cores for `steady`, 6.7 for `all_channels` and 8.2 for `fanout`. In a `fanout`
profile 75% is in the kernel and 3% in checksums, so the audience verifies every payload instead of a sample.

**Wrong guesses.**

- Waiting for the log audit before every fault made one fault 1.8 s late with 1,658 channels on a busy machine. It now
  waits only before a disk is erased or rolled back. Reading 14,000 leases still delays a fault by 0.2 s; the report
  gives the true time.
- After a power loss of all mergers no lease snapshot named a target, so every output counted as a bystander, with a p99
  of 2,908 ms. A channel without a leader is now affected.
- A publisher that never returned produced a false `missing_unit`: its last packet waits for a frame until the cluster
  ends the stream after 60 s. The drain now waits for that.
- A comparison of batched and unbatched audience threads at machine loads up to 105 showed only noise: 0.70, 0.63 and 0.55
  cores against 0.63, 0.67 and 0.43. Polling was chosen on the [edge's measurements](edge-send-path.md) instead.

## Memory in long runs

In the 30-minute soak the benchmark's own process grew from 85 to 269 MB and by 72 descriptors. It kept a read buffer of
at least 2 MiB and a ring of sync records of up to 8 MiB for every merger that it had ever started. The audit now shares
one buffer, and the injector frees the records that it has read. With a merger replaced every 5 s (one run each):

| | After 5 s | After 95 s |
| --- | --- | --- |
| Before | 22 MB | 55 MB |
| After | 16 MB | 21 MB |

Each replaced merger still costs about 0.2 MB and four descriptors, so the bound is the number of nodes that a scenario
starts.

## Audit of ingest failures and cuts

The tester was a model that wrote none of the product. It recorded real clusters of 19 to 22 nodes on one busy machine, with TLS, and checked the records against the manual.
Native publishers used the clients and checker of [tests/audit](../tests/audit/README.md), extended with the seal and the replay from the protocol's specification. Six ffmpeg encoders of 100 kbit/s sent
numbered pictures over RTMP, RTMPS and SRT, with about 900 cues a run, recordings, a playout delay of 7 s and HLS clients. The harness is not in the repository.
The main scenarios ran once more on the code of 9b5b0f4c. A seed does not fix the timing.

| Fault | Result |
| --- | --- |
| The ingest with none, two or three mergers; a late holder and then the leader; a zone | A publisher that can replay lost nothing. The longest gap was 1.4 s |
| The same without the zone, and a publisher that cannot replay | Live viewers lost up to 1.1 s at a cut, and later readers up to 2 s. All were told |
| Cuts under RTMP and SRT encoders whose ingest survives, also with a reconnect | No hang, no missing frame or cue, and gaps of up to 0.8 s |
| Their ingest dies too | Gaps of up to 1.4 s with RTMP and 6 s with SRT. Confirmed cues in the announced range are lost |
| Their ingest is cut off for 10 s | Viewers stall for 10 s, and lose nothing |
| A recorder's edge with all three mergers | Up to 1.3 s of black, or about 10 s with the playout delay |
| Any, with the playout delay | No frame, HLS part, thumbnail or DVR segment was early. The check cannot see less than ffmpeg's start time, about 0.2 s |

Two findings were fixed: a recording counted a restarted encoder's timestamp jump as 120 missing days, and HLS lacked 5.8 s after that jump, which is now 2 s. The others are [known issues](../docs/known-issues.md).

**Wrong guess.** The audit's HLS and browser checks fail after a restart of all holders, because they take a later reader's output for the reference. That reader gets fallback for frames that live viewers had processed.
