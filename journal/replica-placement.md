# Placing and rebalancing replicas

## Problem

Choosing the least loaded mergers makes every merger talk to every other, so messages do not batch. Fixed triples
batch best, but a failed merger's leaderships land on only two others. Each leadership move costs viewers a gap.

## Choice

A merger gathers about six partners, and then prefers them until they are 15% and four channels heavier than the
lightest merger. The simulator test with 60 mergers and 2,000 channels holds every merger to 80 to 120 replicas, 32
to 34 leaderships and at most 12 partners, with no move afterwards. The two extremes were not measured.

## What failed in the simulator

- With only a 20% threshold, a 2 s outage in a cluster of 8 channels was followed by a needless leadership move.
  A merger must now also be two channels above it.
- Leaderships moved only to a follower below the mean. After a fourth merger joined three with 120 channels, its
  zone's other merger kept 40, because the two share no channel. Moving to any follower that leads two channels
  fewer lets the excess pass through the other zones; the maximum is now 38.
- After a zone returned, a move for balance could come first and leave two replicas in one zone for a further
  10 s or more. Moves that separate zones now rank first.
