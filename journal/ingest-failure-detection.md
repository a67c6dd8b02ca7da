# When an ingest gives up on a leader

## Problem

An ingest that hears no acknowledgement cannot tell whether the leader has failed, the log has no quorum, the
disk is slow, or it is cut off itself. The right reactions differ: wait, start a new incarnation, wait, and
send the publisher elsewhere. A new incarnation is the costly mistake, because it leaves units with an unknown
outcome.

## What it does

- **Leader failure:** the ingest keeps links to all replicas, and the new leader announces itself on them.
  Nothing polls.
- **Cut off:** if it reaches no replica that the directory lists as running, it redirects after 200 ms more. A
  replica that reports the ingest as silent counts as unreachable ([why](fault-chains-clients.md)).
- **No quorum:** it reports `incarnation_lost` after 5 s only if it reaches a coordinator, that coordinator
  agrees about every unreachable replica, and at least two mergers are up. The timeout restarts while the whole
  cluster is down, so a total outage only delays.

## What failed

A one-way partition looks healthy, because heartbeats keep arriving. The first rule for it was "redirect when a
merger has acknowledged nothing on any stream for 550 ms". It passed every test. Then 250 channels ran on an
overloaded machine, with acknowledgements delayed by 20 s, and reading the rule again showed the flaw: a merger that
is slow for any reason meets it too, so publishers would move twice a second and resend their whole window to the
merger that was already behind.

The ingest now asks the leader a question that it answers from memory (`WatchLeader`) and redirects only if that
goes unanswered as well. In the next overloaded run, with acknowledgements delayed by up to 37 s, the ingests' logs
show no redirect.

The cause of those delays is unknown: neither run measured the disk or the mergers' share of the CPU. A later run
of `all_channels` at a load average of 100 had gaps of 36 s while no log commit took over 250 ms and all roles
together got 6.7 cores, so CPU starvation alone produces such delays.

## Measured

Longest viewer gap per fault in `scenarios/ingest_faults.toml` (12 channels, machine load average about 60), with no
violation and no fallback:

| Fault | First rule | With the probe |
| --- | --- | --- |
| Ingest killed | 59 ms | 46 ms |
| Ingest paused | 367 ms | 459 ms |
| Ingest partitioned | 503 ms | 492 ms |
| Ingest partitioned one way | 598 ms | 566 ms |
| Ingest drained | 69 ms | 55 ms |

Each column is one run. A pause is detected by the publisher's idle timeout, which neither rule affects.
