# The last ways to lose acknowledged units, or to lose them silently

## A seal that the publisher confirms

An ingest sealed a log, told the publisher, and permitted the cut at once. If that message was lost and the ingest failed, the publisher could move to the replaced mergers. They acknowledged
10 s of units in `ForgottenSealTest`, which the new generation then lacked.

| Option | Verdict |
| --- | --- |
| The publisher distrusts every ingest after a stall | Impossible: the old side looks exactly like a cluster that has lost its coordinators, which must keep working |
| Warn the publisher with the first request for a takeover, and withdraw that later | It hides the round trip, but each slow election needs two messages, and a lost withdrawal stalls the channel |
| **The cut waits until the publisher has sent the seal back** | Built. The old side may still acknowledge units, but then no cut has happened, and the next takeover adopts them |

It costs a cut one round trip to the publisher, beside the seal of the mergers. Longest gaps of three simulated seeds, with nearby publishers, without and with the wait: `double_failure` 478 and 470 ms,
`triple_failure` 573 and 567 ms, `dense_tls` at an eighth 477 and 476 ms. A distant publisher was not measured.

| Consequence | Rule |
| --- | --- |
| A publisher that has died without closing its connection never confirms, and its request outranks a backup's | After 250 ms its ingest stops asking, and other sessions there may confirm |
| An ingest with a full window does not read the confirmation | It skips the input up to the confirmation, and then closes the connection |
| Wrong guess: closing it suffices, because the next request carries the seal. That needed a second generation, and the next ingest waited 3 s for it, because a request lives for a quarter of its stall | A generation resets that lifetime |

## A substitute's last entries

A cut adopted only a log with a head, and a substitute has none. The recovery leader now joins the two logs, and then decides anew. If it is the substitute itself, it fetches the head backwards, as history.
Holding its entries in memory during a copy of the other log would have been simpler, but a crash could then lose them.

## Silent losses

| Case | Rule | Cost |
| --- | --- | --- |
| No coordinator has stored a limit for the timestamps | The floor follows from the log's last unit, or from the new session's first | A cut before a broadcast's first session announces a range without units |
| A publisher without a ring resumes, and sends nothing more on a source | At the session's end, the leader compares its reported timestamps with the log | Without such timestamps the range is an estimate |
| A viewer without any caption has no timestamp for the splice's search | If its output has a caption track, it reads from the cut on | Without a survivor, it waits for the deferred payloads |

Holding the first unit until the limit is stored would have made the first case exact. It adds a commit in etcd to each start, and a created channel could not go live without a coordinator.

## Not solved: the jump at a restart during a cut

A new session must start above all that any viewer has, and only the lost nodes know that time. A stored limit that follows the wall clock would shrink the jump from a month to its slack, but the old side would
have to reject a forward step of its encoder while no coordinator runs, and safety would depend on clocks. Keeping the offset of an SRT encoder whose clock continues needs a survivor, and cannot tell it from a backup with a similar clock.
