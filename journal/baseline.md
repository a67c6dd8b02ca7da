# The baseline

Tag `baseline`, commit `ff428bd7b662`: the first commit where `make run` and `make test` work, `smoke` and `cpu_bound`
pass, and `steady` has no violation. Later versions are timed against it.

It is deliberately plain: glibc malloc, no batching beyond one write per loop iteration, every log entry replicated at
once, every replica visited every 20 ms.

| Scenario | Machine | Figures |
| --- | --- | --- |
| `steady`, all 250 channels | 32 cores, shared with builds (load 28) | 0 violations; added delay p50 / p99 / p99.9 4.6 / 33.9 / 45.8 ms; ack p99 30.7 ms; 48 channels per core |
| `steady` cut to 18 s, three runs | 32 cores, otherwise idle | 0 violations; added delay p99 7.3, 6.9, 7.5 ms; ack p99 5.6, 5.2, 5.8 ms; 44, 45, 49 channels per core |

Cores in the idle runs: mergers 2.8 to 3.0, audio processors 1.3 to 1.4, video processors 0.9 to 1.0, ingests 0.6,
edges 0.6, coordinators with etcd 0.3.

The shared machine taught one thing about measuring. With a load of 50 to 90, the same binary showed stalls of 4 to 10 s:
the guest faults fresh memory in at about 300 MB/s, and a data directory on tmpfs made that worse, not better. No timing
from such a run was used for a decision.
