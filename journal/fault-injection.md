# Fault injection without privileges

## Problem

Scenarios need power loss, rollback and silent partitions on real processes, as an ordinary user, without test hooks in
the servers and without disturbing the figures. The alternatives below were rejected by reasoning, not measured,
unless they say so.

## Partitions

| Option | Outcome |
| --- | --- |
| Network namespaces and a packet filter | Needs privileges, or user namespaces, which containers often forbid |
| A proxy on every link | Adds a hop and its CPU time to every run that has one partition |
| A preloaded shim | Chosen. Returning EAGAIN alone would make a level-triggered loop spin, so it also masks the epoll registrations, and it defers `close` and `shutdown`, which would otherwise tell the peer what a real partition hides |

Status queries come from 127.0.0.2, which lets the shim tell them from nodes on the same port.

## Power loss and rollback

The first rollback hard-linked closed segments and copied the open one. It was wrong for this log, which recycles a
segment by renaming and overwriting it. A full copy reads and writes the whole retention of every merger that the fault
might later select, during the run. Both faults now use one undo log: the shim saves the old bytes before each change.
A sync discards the records for power loss, and a snapshot keeps all of them, so it is exact and copies nothing at its
start.

## Leaving no process behind

`PR_SET_PDEATHSIG` fires when the spawning *thread* ends, and does not reach grandchildren. Each node's standard input
is instead a pipe with `O_ASYNC`, `F_SETSIG` SIGKILL and the node's process group as its owner. When the launcher ends
in any way the pipe closes, and the kernel kills the group, stopped processes included.
