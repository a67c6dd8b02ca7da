# Checking for stalls

## Problem

`bench` printed PASS for runs with gaps of 3.6 s. It limited silence only while a processor was failing, the simulator only
in its processor-only seeds, and the audit only around single processor faults. The simulator also had payloads of 32 bytes and
unlimited links and disks, so a repair was instant there. All three passed a release whose fleet run had gaps of 6 to 10 s.

## What excuses a stall

| Option | Result |
| --- | --- |
| Excuse any two mergers that are down together, as before | Hides the 6.3 s gap of `double_failure`, where four mergers are left |
| Follow each channel's replicas, and excuse it while it lacks a quorum | Rejected on paper: a slow repair would then excuse itself |
| Excuse a node until it reports that it is ready | Rejected on paper: a merger that never recovers from a full disk would excuse everything |
| Count the nodes that the faults leave | Chosen. It depends on nothing that the cluster says, except in a shard, which knows no faults |

A starved or draining node counts as present, because refusing and shedding are the behavior under test. A gap check alone is
not enough: `excess_frames` fell 5.9 s behind with no gap above 1 s, and `slow_disks` 2.4 s with none above 1.8 s.

## Small disks and slow machines without privileges

A loop device or a cgroup needs root, so neither was tried. The preloaded shim gives the data directory a quota instead, and the
injector stops a process that is over its CPU time. Both spare child processes.

Two first drafts of scenarios passed on the release, and so tested nothing. At 12 ms of work per frame, the backlog pacer admitted
2.4 times the declared rate, which covered a restart at 60 frames/s; it takes 28 ms to fail. Sixty channels on three mergers with a
tenth of a core each had only 0.7 s of added delay, so `capacity_loss` has 120 on a twentieth.

Release 0.1.0 under the new checker, one run each on a machine with a load of 30 to 80 on 32 cores:

| Scenario | Result |
| --- | --- |
| `double_failure` | `stall`: a gap of 6.3 s |
| `small_disks`, `full_disks`, `excess_bytes` | `stall` until the end, and 424, 196 and 356 `missing_unit` |
| `slow_disks`, `excess_frames` | `stall`: 2.4 and 5.9 s of added delay |
| `starved_mergers`, `starved_ingests`, `capacity_loss` | `stall`: 80, 11 and 109 s of added delay; 11 of 600 starts were refused |
| `erased_disks` | `premature_end` |
| `slow_translation` | `stall`: a gap of 2.7 s |
| The audit's `--fleet` | `stall`: a gap of 6.1 s |

## Making repair take time in the simulator

Keeping the tiny payloads and scaling the bandwidth down with them would have been free, but the product's sizes do not scale: a
chunk of 512 KiB would hold a link for seconds. So fleet runs have one to three channels with full payloads, on links and disks
that are a like share of a real machine's. Such a seed costs 0.45 CPU s, against 0.034 s for the others.

With limited links alone, 9 of 60 `churn` seeds failed on the release's repair; with limited disks too, 22.

The first link model delivered each write whole. A megabyte of history then looked like a silent edge, its viewers reconnected, and
their abandoned transfers kept their share of the link: a collapse that the model had made, not the product. Writes now arrive in
parts of 32 KiB, and a closed connection frees its share.

## What the audit found afterwards

| Finding | Outcome |
| --- | --- |
| Two slow disks at once gave 2.3 s of added delay | Fixed; in the last two `--fleet` runs the longest gap was 1.3 s |
| After 400 ms without input, a frame showed the previous picture with no mark | Fixed: every repeat is marked |
| A duplicate's reference frames reach HLS as pictures of 67 µs each | Exempt within 8 ms of their frame, since MP4 cannot hide them |
| With one replica restarted and one replaced, the acknowledged tail waits until the latter is declared lost | A documented limit; the audit runs `node remove` |
| With four mergers and two of them down, no successor starts (`run_audit.py --seed 3`) | Not fixed at 67d83d4 |
