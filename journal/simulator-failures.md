# Twenty-two untraced failures of the simulator

About one default seed in a thousand failed after [the takeover](one-log.md) had replaced the fork. All were traced at the commit that drew them, and each fix was verified there. No check was wrong.

| Violation, and seeds | Cause | Rule |
| --- | --- | --- |
| `missing_unit`, 4 | The log began at a checkpoint inside a group of pictures, so the edge dropped the frames up to the next keyframe. The earlier frames' results were in the log, but in no retained bundle | The leader sends them as references |
| A repeated caption, 3 | A splice gave up on captions 30 s after its limit, in source time. A restarted encoder's jump of two months passed that at once | Count the output's duration, at most 1 s for each step |
| `sequence_gap`, 3 | The term that precedes an acceptance made a hedge the publisher's connection, and the next unit went there | Any frame can do that, so stop sending at each one until the acceptance |
| `stalled_recovery`, 3 | A voter had restarted without its generation's record, and was retiring. It took itself for a former holder, and neither recovered nor reported | An append or a request for a vote proves that it is a member |
| `needless_cut`, 7 | One voter was dead and another's disk slow. Its seal was not synced within 250 ms, so the takeover cut | One voter may confirm without a sync |
| `needless_loss`, 1 | The proof that a generation had committed nothing asked for a majority without its entries. With two voters, one is enough | No quorum may have them |
| `late_resume`, 1 | A track moved to a processor whose input had been blocked for 2 s, because it still returned its earlier results, and each cleared the suspicion | Results do not clear a processor's own report |

The unsynced confirmation is argued, not modelled. A voter that loses power forgets its seal, and then needs every other member's answer, one of which has synced it. That is the same as one rolled-back disk, so it uses up that allowance
for as long as the slow disk takes. Two unsynced voters still cause a cut.

A wrong guess: the 74 takeovers of `shortages_and_faults` seed 215 were blamed on the shortage. All had the cause `no_majority` or `failed_takeover`, and the run fails a merger several times a second.

[The next round](simulator-stalls.md) traced the rarer failures.
