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
