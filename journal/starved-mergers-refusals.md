# `starved_mergers` refused its first channels

**How it showed.** One CI run refused three of the first four channels, and the admitted one had a median delay of 261 ms for all 35 s. Two browser tests ran beside it.

**Cause.** The quota is in CPU time, and on this virtual machine neighbours raise the cost of a wake-up. Beside builds, an unthrottled leader of one channel used 68 ms/s for 706 wake-ups.
A quota of 0.03 cores gave the same three refusals with the same message, and 0.05 gave none. So the merger really carried only one channel, and the refusals were right.

**Change.** `starved_mergers` and `starved_ingests` run alone. Their limits, workloads and seeds are unchanged. A host that other tenants load can still cause the failure.
