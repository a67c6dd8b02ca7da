# What the fixes since 0.3.0 cost

`tracksplit bench scenarios/peak_churn.toml --ignore-expect` ran alternately on f9cec5d and e921a65, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.

| Run | Channels per core | Added delay p50 / p99 / p99.9, ms | Longest gap, ms | Violations |
| --- | --- | --- | --- | --- |
| f9cec5d, 1 | 33.0 | 10.2 / 1,403 / 2,038 | 973 | 4,188 |
| e921a65, 1 | 30.1 | 10.0 / 33 / 101 | 301 | 0 |
| f9cec5d, 2 | 32.4 | 9.5 / 29 / 55 | 278 | 0 |
| e921a65, 2 | 31.6 | 9.6 / 33 / 197 | 367 | 0 |
| f9cec5d, 3 | 32.3 | 9.4 / 45 / 225 | 380 | 0 |
| e921a65, 3 | 33.0 | 9.3 / 83 / 221 | 503 | 0 |

The median density is 2.4% lower, and the ranges overlap. In pairs 2 and 3 the new code has the longer gap and the higher p99. The first pair shows no gain: its virtual cores waited 45 s and 21 s
for the host, against under 3 s in the others. Every run missed the scenario's p99 limit of 25 ms. The load is synthetic, so it omits what the fixes cost with H.264.
