# One timeline for each viewer

## Problem

The black-box audit found two ways in which a live viewer's timestamps went back to zero:

1. An encoder restarted while two of its channel's replicas were down. Its new session knew no offset, and started the
   next incarnation with offset 0 (28,533,049 us to 0 at all four viewers).
2. A viewer resumed a stream that had ended after its name had been published again. The edge moved it to the new stream.

The simulator had exempted "a new publisher on a new incarnation" from its timestamp check.

## Options

| Option | Outcome |
| --- | --- |
| Document the exception | Rejected: the promise has none |
| Derive an offset from the surviving replica or the coordinator | Not built. It keeps the channel on air, but neither is sure to know where the old timeline ends |
| A new session waits for the quorum | Chosen for 1. That encoder is off air until a second replica returns or the mergers are declared lost |
| Each entry names the first incarnation of its timeline, and edges move viewers only within it | Chosen for 2 |

With both changes and without the exemption, 3,000 simulator seeds and 6 audit seeds passed.

## Remaining risk

A session that is accepted just before the quorum is lost, and has no acknowledgement yet, has not learned its offset
and continues with 0. This follows from the protocol; no run has shown it.
