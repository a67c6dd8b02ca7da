# NATS JetStream beside Tracksplit

**Problem.** [The channel log](channel-log.md) rejected JetStream on figures from a separate series, and a first rerun with
Debian 12's NATS 2.9.10 produced no result. This series runs both systems alternately on one machine.

**Result.** At 50 channels, both syncing before they acknowledge, Tracksplit holds 31 to 34 channels per core with an
acknowledgement p99 of 5.1 to 5.4 ms. JetStream holds 11 with 690 to 860 ms. Without syncs JetStream reaches 20, with 300
to 370 ms. A leader's failure interrupts Tracksplit's output for 0.18 to 0.45 s and a JetStream stream for 4.0 to 8.8 s.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores, over loopback, ran three rounds: every Tracksplit configuration,
then every JetStream configuration, each on a fresh cluster. Cells list the rounds in order, and no run is omitted.

| | Tracksplit `e2b17e8` | JetStream 2.15.1 (Debian unstable), libnats 3.4.1 |
| --- | --- | --- |
| Cluster | `steady`: three mergers and all other roles, not pinned | Three servers, each pinned to 1, 2 or 5 CPUs of its own |
| Log | Three replicas, synced on two before an acknowledgement | One file stream per channel, three replicas; `sync_interval: always` (synced) or the default (unsynced) |
| Traffic per channel | 30 frames/s at 2.5 Mbit/s and 50 audio packets/s, and the 330 results/s of seven tracks | The same 410 records/s, paced and asynchronous: 60 of 10 kB and 350 of 160 B |
| Readers | The processors, and four verifying viewers through the edges | Two durable push consumers (sources, results) that acknowledge every 32nd message |
| Window | 12 s after 8 s of warm-up; seeds 911 to 913 | 8 s (14 s with a fault) after 4 s of warm-up |
| Cores counted | All roles but the edges, etcd included, less the stages' synthetic work | The three servers |
| Acknowledgement delay | From the due time, for the 80 source units/s | From the due time, for all 410 messages/s |

The Tracksplit runs are `tracksplit bench FILE --seed N --ignore-expect`, where `FILE` is `scenarios/steady.toml` with
`duration_s = 20` and the channel count below. The JetStream load generator, a libnats client on five further CPUs, is not
in this repository.

## Cost and acknowledgement delay

| System | Channels | CPUs per server | Channels per core | Ack p50, ms | Ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| Tracksplit | 10 | | 13.3, 12.4, 13.3 | 2.2, 2.3, 2.2 | 3.2, 3.2, 3.2 |
| | 25 | | 18.2, 18.7, 20.1 | 3.1, 3.1, 3.1 | 4.3, 4.5, 4.5 |
| | 50 | | 31.3, 32.4, 34.1 | 3.7, 3.6, 3.5 | 5.4, 5.1, 5.1 |
| | 250 | | 61.6, 61.2, 67.5 | 4.9, 4.9, 4.5 | 7.0, 7.3, 6.4 |
| JetStream, synced | 10 | 5 | 1.4, 1.6, 1.5 | 9.1, 15, 8.4 | 179, 291, 196 |
| | 25 | 1 | 9.9, 9.9, 9.7 | 107, 144, 139 | 565, 638, 549 |
| | 50 | 2 | 10.9, 11.4, 11.5 | 350, 338, 279 | 694, 757, 855 |
| JetStream, unsynced | 25 | 5 | 2.6, 2.5, 2.5 | 2.4, 2.5, 2.6 | 17, 17, 19 |
| | 25 | 1 | 9.1, 9.2, 9.1 | 11, 18, 21 | 95, 133, 92 |
| | 50 | 1 | 20.2, 19.6, 19.7 | 111, 79, 77 | 367, 296, 354 |

JetStream acknowledged and delivered every message of these runs. No Tracksplit run, here or below, had a promise
violation or a fallback.

JetStream's channels per core depend on the CPUs that it is given: 25 unsynced channels take 2.7 cores on three CPUs and
9.9 on fifteen. The figure therefore means little without the delay beside it.

## A leader fails

Ten channels. The leader of channel 0 receives the signal 2 s into the window and never returns. JetStream's clients
connect only to the two survivors and do not retry a publish, so its gaps exclude reconnection.

| System | Signal | Longest output gap, ms | Ack gaps of the streams that the server led, s |
| --- | --- | --- | --- |
| Tracksplit | SIGKILL | 186, 183, 186 | |
| | SIGSTOP | 409, 413, 453 | |
| JetStream, synced | SIGKILL | 8,646, 7,299, 8,841 | 4.6 to 8.1, 4.4 to 7.3, 4.5 to 8.8 |
| | SIGSTOP | 6,718, 8,671, 7,228 | 4.3 to 6.7, 5.3 to 7.3, 4.1 to 6.5 |
| JetStream, unsynced | SIGKILL | 6,365, 7,057, 6,784 | 4.0 to 6.1, 5.3 to 6.1, 4.8 to 5.0 |
| | SIGSTOP | 7,874, 7,642, 8,681 | 4.6 to 7.6, 4.3 to 7.5, 4.0 to 7.6 |

The output gap is the longest silence at any viewer or consumer. The failed JetStream server led 2 to 7 of the 10 streams;
the others' acknowledgement gaps stayed under 110 ms.

## Limits of the comparison

- JetStream does the log's work alone. Tracksplit's cores also cover ingest, leases, processors and the merge, but not
  delivery to viewers.
- JetStream's best is the best of these six configurations. Its default election timeouts were kept, and batch publishing,
  shared streams and separate disks were not tried. Nor was Tracksplit tried on restricted CPUs.
- JetStream has no figure at 250 channels. One unsynced attempt on a busy machine did not finish within 70 s.
- The machine's CPUs waited for the host for 14, 20 and 4 s in total during JetStream's 4-minute rounds, and for 0.4, 3.0
  and 0.4 s during Tracksplit's 2-minute rounds. JetStream's figures in the third round are like those in the others.
