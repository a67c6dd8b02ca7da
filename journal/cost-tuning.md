# The last tuning of bytes, delay and CPU time

## Batching at the load of a full-size node

The thresholds of [convoys](convoys.md) were chosen on `dense_tls`, whose mergers lead 33 channels. At [full size](full-size.md) they lead eight, and a frame paid for sleeps that saved little there.

*Sparse* is `dense_tls` without faults, cut to 21 s, with 100 channels on 12 mergers, 3 ingests, 3 video and 6 audio processors: a twentieth of the full size. The four variants ran side by side on eight cores each of an
AMD EPYC guest, with logs on tmpfs, three times. The host withheld CPU time in the first round, which shows no order. No run had a violation.

| Sparse | Added p50, ms | Added p99, ms | Channels per core |
| --- | --- | --- | --- |
| Before | 20.2; 10.6; 9.7 | 69; 26; 16 | 25; 29; 32 |
| Small commits every 2 ms instead of 5 | 19.8; 8.4; 7.4 | 90; 21; 13 | 24; 27; 30 |
| Ingests batch from 5,000 events a second instead of 1,000, and synthetic stages from 3,000 instead of 1,500 | 28.3; 8.3; 7.2 | 106; 23; 13 | 24; 27; 29 |
| Both (adopted) | 24.2; 6.4; 4.9 | 85; 22; 13 | 23; 25; 26 |

That is 4 to 5 ms for a sixth more CPU time, on nodes whose loops are idle for 80% of the time.
