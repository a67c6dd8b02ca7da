# What the fixes since 0.3.0 cost

`tracksplit bench scenarios/peak_churn.toml --ignore-expect` ran alternately on f9cec5d and 3f3412fa, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.

| Run | Channels per core | Added delay p50 / p99 / p99.9, ms | Longest gap, ms | Violations |
| --- | --- | --- | --- | --- |
| f9cec5d, 1 | 30.8 | 10.3 / 973 / 1,331 | 719 | 176 |
| 3f3412fa, 1 | 30.6 | 9.4 / 27 / 73 | 346 | 0 |
| f9cec5d, 2 | 31.7 | 9.6 / 28 / 57 | 344 | 0 |
| 3f3412fa, 2 | 31.3 | 9.4 / 46 / 94 | 310 | 0 |
| f9cec5d, 3 | 32.4 | 9.7 / 32 / 64 | 294 | 0 |
| 3f3412fa, 3 | 32.9 | 9.3 / 21 / 38 | 278 | 0 |

The median density is 1.3% lower, and the ranges overlap. In pair 2 the new code has the higher p99. The first pair shows no gain: the virtual cores of its first run waited 13 s for the host, against about 1 s in
the others. Only the last run met the scenario's p99 limit of 25 ms. Each new run took about 2 s longer in all, which was not traced. The load is synthetic, so it omits what the fixes cost with H.264.

An earlier series, on e921a65, had a median density 2.4% below that of f9cec5d, also with overlapping ranges.
