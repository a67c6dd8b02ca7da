# The restart rule under membership change

## Problem

A disk may be rolled back, so a restarted replica may have forgotten a vote or an acknowledgement. The first rule
argued by quorum intersection: query the voters and outgoing voters of the most current log, and proceed when all
have answered or when the unknown nodes form no majority in either set.

## What the model found

The argument is wrong. A quorum need not be complete when the replica restarts. Until it is, the only other node that
knows of the forgotten vote is the candidate, and the rest of its quorum votes later. With three fixed voters the
rule happens to ask both peers. While {A, B, C} changes to {A, B, D}, one rollback gives two leaders in one term, or a
leader without a committed entry, in three ways:

1. In the joint membership D votes for C and is rolled back. A and B answer with the old term, which suffices. D
   acknowledges entries to A, which commits them. B then votes for C.
2. Only D has received the joint entry. It campaigns, A votes and is rolled back to before that entry. B and C
   answer with the old membership, in which D is only a learner. A votes again in the same term.
3. C campaigns as an outgoing voter, B votes and is rolled back. A has appended the final membership, which omits C,
   so B asks only A and D. B helps A commit. D then votes for C.

Case 3 was predicted by reading the code; cases 1 and 2 were not.

## Options

| Rule | Result (`MAX_TERM=2`, one rollback) |
| --- | --- |
| the first rule | violation after 0.5 million states |
| also ask the outgoing voter until the final membership is known to be committed | case 1 |
| the same, and a voter may skip no answer | case 2 |
| a voter asks every member, learners included; a removed voter stays a learner for one more entry (kept) | safe |

The second option also needs the commit index, which a restart forgets. A later membership entry is durable evidence
that the earlier one was committed, so the kept rule needs no new state or message. Its price: a voter that restarts
while a learner is dead waits until the leader drops that learner or it is declared lost.

## Completed searches

| Bounds | States | Time |
| --- | --- | --- |
| 2 terms, 1 rollback (the test suite) | 11.2 million | 25 s |
| 2 terms, 2 rollbacks in sequence | 76 million | 4 min |
| 3 terms, 1 rollback | 213 million | 12 min |
| 2 terms, 1 rollback and 1 further restart at any time | 487 million | 30 min |

## Lost and re-created members

The code had rules for both before the model did. With them added, the model confirmed the survivor rule and
`created_placement_version`, and found two defects in a rollback that overlaps a loss:

1. A is rolled back and forgets its vote for C, which leads. B answers before it hears of that term. C is lost, so A
   proceeds and wins the same term with B. A voter that lacks a lost member's answer now skips 256 terms.
2. B answers, then stores an entry that C commits, and C is lost. A proceeds on the old answer and elects a leader
   without that entry. A loss now starts a new round.

The first fix used the survivors' step of 1,024. The simulator then found a survivor whose term was below the one that
the lost voters had reached with three such steps, so edges ignored it (1 seed in 1,000 with several lost disks). The
survivors' step is now 65,536.

The first invariant required an entry for as long as any disk held it. That is too strong: a learner can receive it
after it has answered, and then both disks of its commit can fail. The model now tracks the disks that a commit counted.

| Bounds (2 terms, `FIRST_FOLLOWER=2`) | States | Time, on a busy machine |
| --- | --- | --- |
| 2 losses (the test suite) | 1.3 million | 9 s |
| 1 re-creation, then 1 rollback | 15 million | 87 s |
| 1 loss and 1 rollback | 69 million | 6 min |

With the rollback also allowed before the re-creation, the search was stopped after 200 s without a result.

## An election that nobody could win

One seed in 80,000 left a log without a leader for good, after a single wipe. While {A, B, C} changed to {B, C, D}, leader
B sent the final membership only to A and was lost. C and D still had the joint membership and needed A's vote. A refused,
because its log was more current, and could not campaign, because that log made it a learner.

| Option | Outcome |
| --- | --- |
| Let A campaign while its demotion is uncommitted, as standard Raft does | Not built. It brings back case 3 above: A may be alone in knowing a forgotten vote after the others have dropped it |
| A votes for any candidate | The model finds a leader without a committed entry |
| A votes for a candidate that holds what was committed before the demotion | Chosen. That candidate also needs a majority of the new voters, and they hold every later commit |

The model checks only safety, so it could not have found this. The simulator's progress check did.

## Fetching during a reopened round

A replica that stalls before the required entry queries its peers again. It keeps fetching meanwhile, from another voter if
its source has failed. The model already fetched from any more current log, but had no second round; `MAX_REOPEN_COUNT` adds it.
Letting that round skip a silent member elects a leader without a committed entry, so it keeps the conditions of the first.

| Bounds (2 terms, 1 reopened round) | Result | States | Time, on a busy machine |
| --- | --- | --- | --- |
| 1 rollback | safe | 63 million | 5 min |
| 2 losses | safe | 4.1 million | 17 s |
| 1 re-creation, then 1 rollback | stopped, no violation so far | 150 million | 13 min |
| 1 loss and 1 rollback | stopped, no violation so far | 183 million | 13 min |

## A rollback beside an erased disk

A and B commit while C lags. A is rolled back and B is erased. A and C then elected a leader that gave released bundle indexes
other contents. The model had missed it, because it exempted every entry whose disks had all failed.

| Rule | Result |
| --- | --- |
| A restarted voter never votes if it forms a majority with lost voters | Chosen. Safe in the model (69 million states, one loss and one rollback). A restart looks like a rollback, so 16 of 300 simulator seeds ended a log with a salvage after one wipe |
| The same, only if no other voter has kept running | 4 of 300 seeds. But if C is only cut off, an index still gets two contents |

The second rule was tried first, and reverted when the audit reported 39 salvages with at most one lost disk. The audit was
wrong: it kills all mergers and erases one, which leaves the same disks as the rollback. Both checkers now accept a salvage
after one wipe only if a restart overlapped it. A first version of the simulator's check accepted any earlier restart, and a review rejected it.

C cannot vouch for A even if it has led all the time: A and B may have elected another leader without it. Such a case is a double
failure, which mostly moves the broadcast to a new incarnation anyway. The further cost is that the old one's last units are not processed.
