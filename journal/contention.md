# A contended machine

**Problem.** On a shared host, a run of 92903f1 had 1,262 violations where adf20e1 had none.

**Method.** `silent_nodes` with `--seed 9041` on an otherwise idle machine with 32 cores. One run had 16 cores with two busy loops
each, and another at the same time had 16 with four each. The commits alternated three times, each with its own load generator. That of
adf20e1 reports no stalls, so compare the gaps and not the violations.

| Loops per core | Commit | Admitted of 100 | Added delay p50, ms | p99, ms | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | adf20e1 | 100, 100, 100 | 166, 115, 159 | 722, 515, 630 | 1,446; 1,224; 2,014 |
| | 14bd547 | 59, 60, 62 | 145, 154, 195 | 589, 527, 763 | 1,504; 1,581; 1,652 |
| 4 | adf20e1 | 100, 100, 100 | 316, 187, 266 | 3,133; 901; 1,526 | 4,365; 1,698; 3,491 |
| | 14bd547 | 50, 57, 51 | 173, 262, 264 | 819; 1,464; 1,987 | 2,058; 3,916; 3,748 |

14bd547 was worse: it had the same delays with half of the channels, and two runs suspended channels after a merger's pause.

## Short time slices

Most of the delay is the wait for a core after each wake-up, of which a frame has about a dozen. Since Linux 6.12 a thread may ask for a
shorter time slice without a privilege, and then preempts sooner. Event loops and disk threads now ask for 0.1 ms. With 40 channels on eight
cores and two busy loops each, that alone took the median from 19.8 to 11.6 ms and the p99 from 56 to 34 ms, in one run each. That trial gave
the short slice to every thread. The comparison above was not repeated with it. A higher priority would gain more, but needs a privilege.

## Stalls after a merger's failure

`merger_churn` on eight cores with one busy loop each had gaps of up to 1.9 s. The suspect was the pacing of repairs, but nine tenths of the
repairs took under 1.2 s. A contended leader had announced its lag, so after its failure the followers waited 750 ms longer for an election.
The ingests asked for successors first: 29 channels got one, the first ones 170 ms before their own election. `lagging_quorum` and
`merger_replacement` had gaps of 1.3 s under the same contention. The stall of 11 s that was seen once did not recur.

## Fault tests beside each other

With as many fault tests at once as their declared cores allow, the host took 26 to 32% of a 32-core virtual machine's CPU time, and five scenarios refused or suspended channels.
Two at a time, it took at most 4%, and the four of them that were run again passed. Side by side, `constant_delay` had 24.2 channels per core on 0.3.0 and 24.3 on 0.4.0, so the
product's cost is not the cause. `.ci/run` now fills half of the cores with them. No test's limits, workload or seed changed.
