# Continuing on two mergers

**Problem.** Once the benchmark counted stalls, `merger_replacement` failed with a gap of 8.1 s: after a double failure two healthy
mergers were left, and a successor needed three.

| Option | Result |
| --- | --- |
| Excuse the stall in the checker | Rejected: two disks can keep every promise |
| List a failed merger as the third replica | A new log needs an answer from every member, so it never starts |
| Start on two, and add a third through a joint membership (kept) | Gap of 1,066 ms on an idle machine, 2,174 ms on a contended one |

The first version failed 17 of 3,000 seeds. In twelve, one of the two voters was lost while the third was still a learner; the
directory listed three replicas with one lost, so no last copy was chosen. The replicas' own membership now decides that. In five, the
survivor of two finished as a last copy, from one disk, which the simulator allowed only after two lost disks. It holds every
committed entry, so the simulator now allows that until a third voter has joined.

A review found that a report made under an older placement could then deny a quorum that exists; reports now carry their placement
version. The spin models do not cover the step from two voters to three.
