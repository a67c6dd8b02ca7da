# etcd's load while nothing changes

**Problem.** The three members took 0.3 to 0.4 cores in every benchmark, whatever its size. They served about 65 requests a second, each through TLS, the JSON gateway and a round of Raft.

| Requests per second | Before | After |
| --- | --- | --- |
| Two standbys read the leader record | 40 | 0. Their watch delivers each renewal, and they poll once it has shown none for 300 ms |
| Three supervisors check the quorum and the alarms | 15 | 6 |
| The leader renews its record, and makes that commit readable from each disk alone | 10 | 5. A restore vacates the record, so only transactions with writes need the second step |

Three idle coordinators with TLS, side by side on a busy machine without steal time: the members took 0.183 cores before and 0.075 after. The changes were not measured apart. The rest is those renewals and Raft's heartbeat of 50 ms, which the failover time needs.

**Rejected.** Polling half as often would halve the reads, but delay each failover by up to 100 ms. `GOMAXPROCS` of 1 to 4 saved 10 to 17% before the change, and nothing after it.

**Cost.** A supervisor notices a lost quorum up to 0.75 s later.
