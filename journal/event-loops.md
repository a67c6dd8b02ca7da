# Several cores for one merger or ingest

**Problem.** Each has one event loop, so a machine of many cores needed many processes, with their own names, ports and directories.

| Option | Outcome |
| --- | --- |
| Shard the channels of one node over threads | Not built. A link carries many channels, so each message would cross threads, which costs a wake-up and cache misses: the two largest costs already |
| One complete node per thread, with `--loops` | Chosen. No role changed, and placement already keeps replicas off one machine |
| One loop for each core by default | Not chosen. The load would spread over sparser links: 100 channels cost 14 ms per channel-second on four mergers, and 23 ms on twelve with as many more other nodes |
| Start another loop when the others are busy | Not built: its ports would not be known to firewalls in advance |
| One client port for all ingest loops, with `SO_REUSEPORT` | Not built: clients hedge and are redirected by address, so two nodes must not share one |

A coordinator stays on one loop. Its decisions need the whole cluster's state, and etcd's requests and TLS handshakes already have their own threads.

The loops of a process fail together, and report the same process figures. Their throughput was not measured; they run the same code as separate processes.
