# Admission filled the disks' bandwidth, and kept none for a repair

- **Found by:** an independent tester, a model, on the programs of 0.3.0.
- **How it showed:** with default settings and disks of 10 MiB/s, `admission_on_slow_disks` admitted channels until live ones were 1.4 s late or suspended. In a
  full cluster, the replicas of a failed merger had no target, or overloaded it.
- **Cause:** a disk counted as overloaded only once it was saturated, and repairs shared `--max-kbps` with new channels.
- **Fix:** a merger estimates its disk's bandwidth from its best commits. New channels and rebalancing get 70% of that and of `--max-kbps`, and unmeasured
  starts count twice. Utilization would not do, because group commit keeps any disk busy. A fit over all commits would not either: after a slow sync the next
  commit is large, so latency looks like a lack of bandwidth. A first version admitted all waiting starts after one report without an estimate, and its
  repairs filled the only merger of a zone.
- **Cost:** a merger at its limit has 30% fewer channels. The scenario admits 10, with a p99 of 22 ms. A start near the limit can wait 3 s for its refusal.
- **Not fixed:** an idle disk has no estimate, so [its first starts](bug-simultaneous-starts-overload-idle-disks.md) were unchecked. CPU time is still judged by the queueing delay alone.
- **Tests:** `DiskAdmissionTest`, `BandwidthShareTest` and `BandwidthEstimatorTest`. The first two were seen to fail without the fix.
