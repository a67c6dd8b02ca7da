# `starved_mergers` depends on the host

**How it showed.** One CI run refused three of the first four channels, and the admitted one had a median delay of 261 ms for all 35 s. In another, with nothing beside it, all 300 starts
were refused, yet the first four channels stalled and three were suspended. Its control run could not carry even one channel.

**Cause.** The quota is 0.1 cores of CPU time, and the CPU time of the same work varies by a large factor on a shared virtual machine. Unthrottled, a merger with these four channels uses
0.10 to 0.11 cores here, and 0.12 to 0.14 in 0.3.0. With a quota of 0.035 cores, both versions refuse two of the first four channels with the message of the first CI run. So the product has not
become more expensive, and the scenario's premise, that the quota carries four channels, did not hold in those runs. What slowed that host is unknown.

**Change.** Running the scenario alone did not help. `simulation.starved_mergers` and `simulation.starved_ingests` now run the unchanged scenario files with eight seeds each, where CPU costs are fixed, and
accept no violation. The first failed every seed until [admission took smaller steps on busy nodes](bug-cpu-share-in-admission.md).
The real runs stay in CTest, unchanged, as expected failures of the known issue about a loss of CPU time. They still fail for a crash, a lost or wrong unit, or too few refusals.

A reviewer (a model) found that the simulated publishers retried a refusal of the first four channels; that is now a violation. The real runs remain weaker than before: no overload violation fails them.
