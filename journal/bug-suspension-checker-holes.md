# The suspension checker accepted early ends and early suspensions

- **Found by:** a reviewer, a model, in the checker's code.
- **How it showed:** without a `starve` fault, any number of channels could end at once. One unit that was 0.5 s late justified a suspension.
- **Fix:** the causes, durations and ends are checked in every run, and only a full disk ends a channel at once. A first suspension needs a wait of 1 s. Within
  6 s of a resumption 0.5 s remains enough, because the cutoff then takes back a failed step early.
- **Second fix:** the checker believed the cluster's message that a disk was full. That now justifies an end only in a scenario that fills a disk or limits its size.
- **Not fixed:** the control run uses the same product, because no independent model of a machine's capacity exists. A moved channel is exempt from the order, because placements are only
  sampled, so a check of the time around a move would depend on the machine's speed.
- **Tests:** `Shortage.WithoutAStarvationOnlyAFullDiskEndsAChannelAtOnce` and `Shortage.ReportsASuspensionThatStartsAlthoughNoUnitIsLate`. They were not run against the old checker.
