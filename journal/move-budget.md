# One budget for repairs and moves

## Problem

Cutting off one of three zones of 600 nodes for 25 s replaced 4,659 replicas, although only 2,000 were in that zone and all came back. The coordinator treated 82 silent mergers as 82 single failures and
repaired all at once. The copies made other voters lag, a lagging voter is replaced after 1.5 s, and so the repairs caused more repairs. The replicas that returned were 25 s behind, and counted as lagging too.

## Options

| Option | Verdict |
| --- | --- |
| A token bucket for all repairs | Rejected on paper. A cluster of six mergers that replaces one every few seconds needs a higher rate than a zone of 82 may have, so no rate serves both |
| A longer `repair_delay_s` | It delays the common single failure, and only postpones the burst |
| Detect the loss of a zone by its name | It misses a rack, a congested network and the lagging replicas after the return |
| Count the failing mergers, and limit repairs only while there are many | Chosen |

The threshold is three mergers and a tenth of all, so that double failures are still repaired at once. Mergers that have only missed a heartbeat count once another has failed, because a partition's
timeouts expire over 200 ms and the first ones would otherwise be repaired. The state lasts 15 s longer than its cause: without that, the last tenth of a returning zone is repaired just before it returns.

Repairs slow down but never stop while channels are late. A channel on two replicas loses its quorum with the next failure, and a cluster can stay late for as long as the zone is away.

The rate is a guess, not a measured optimum: with 164 running mergers it repairs 2,000 replicas in 200 s, and about 200 during a cut of 25 s.

## Results

With 30 simulated mergers and 400 channels (`MoveBudgetTest`), a zone that fails together with the active coordinator gets no copy for 8 s, then 30 to 70 in 10 s, and is repaired within 90 s. Before, all 400
started in one pass. These tests have no data plane, so they show the pace and not its effect on viewers.

A first version had no minimum of replicas. It then also delayed the repair of a single channel whose three mergers failed one after another, which gains nothing.

The same run at full size showed 222 nodes becoming avoided in two minutes, and 15,392 planned moves of tracks. Avoidance therefore has a budget too, and covers at most a tenth of a large role.
