# The model of the forced takeover

## Problem

A channel that loses two mergers forks into a new incarnation. The replacement is a forced takeover of the same log under a higher
generation, with payloads on two disks as a later step. Both were designed on paper, and the fork had shown what an unchecked
protocol costs, so they were modelled before any code. [The models' page](../models/README.md#the-forced-takeover) has the corrected rules.

## What the paper design got wrong

Each row is a switch of `takeover.pml` with a counterexample. The first six were suspected while writing the model. The seventh was a
surprise: the rules for the first six were safe with two takeovers, and with one election, and failed only with both.

| The design said | What happens | Rule |
| --- | --- | --- |
| Edges drop their bundles beyond the cut point | The survivor can be a deposed leader. Its uncommitted tail lies before the cut point, and differs from what viewers got | Splice beyond the survivor's known commit index, not beyond the end of its log. The tail is still adopted |
| A cursor before the cut point stays valid | A viewer of generation 1 meets generation 2, which has adopted generation 0 | A cursor is valid only if its generation is an ancestor. The log must keep the list of its ancestors, in checkpoints too |
| Lossless if a majority of voters that have not restarted answers | A voter answers, restarts empty, and recovers from two voters that are not sealed yet. The restart rule asks candidates, but the recovery leader is no voter | A second round confirms the boot ids |
| The same | Two generations exist, and only the older one's majority answers | A majority of every generation from the adopted log's on |
| The restart rule stays as it is | A voter of both generations restarts, and recovers with the old voters alone | Recovery holds for one generation. etcd records the boot ids with a generation, so that other nodes need no recovery for it |
| The generation is the high bits of the term, so everything is fenced | Sealed voters keep their old membership, and elect a leader in a term of the new generation | No campaign without the generation's record. If a recovery leader dies before its record has spread, only a further generation helps |
| Cut at the first missing payload | A second cut removes the first generation record but keeps the tail that it had adopted, which now counts as committed | A cut inherits the shared length of every record that it removes |

`payloads.pml`, whose [protocol was not built](payload-copies.md), confirmed the conditions on denials, and added one: the entries that a new leader inherits need two payloads before its own
first entry commits them. With three voters a denial in the old term happens to be harmless, so a test with three would hide that bug.

## What the model left open

| Point | In the code | What remains |
| --- | --- | --- |
| An ingest forgets its seal when it fails | The seal is the generation in the ingest's directory, or the highest term that the publisher presents. A merger that is left out archives its replica | A publisher that has not heard of the generation, at an ingest on the old majority's side, gets acknowledgements there. The new generation gets those units only if a ring still has them when that ingest or publisher reaches it |
| A restored etcd can issue a generation twice | The number exceeds every reported term, and the first term has 18 random bits. A recovery leader that meets a log of its own number gives up | Argued, not modelled. Two such generations that never meet both run, like the two sides of any cut |
| Membership changes | The majority is that of the most current answer's membership, joint or not, which is the rule of an election. The coordinator moves no replica until the generation's record is committed | Argued, and tested by the simulator, but not modelled |

## Searches

All were complete, on four mergers, with 64-bit hashes of states.

| Model | Bounds | States |
| --- | --- | --- |
| `takeover` | 1 takeover, 1 election, 1 empty restart, 2 units | 11.6 million |
| `takeover` | 1 takeover, 1 election, 2 empty restarts, 1 unit | 6.9 million |
| `takeover` | 2 takeovers, 1 election, 1 unit | 5.6 million |
| `takeover` | 2 takeovers, 1 empty restart, 1 unit | 6.0 million |
| `payloads` | 3 voters, 4 terms, 2 losses | 1.4 million |
| `payloads` | 5 voters, 2 terms, 1 loss | 0.4 million |
