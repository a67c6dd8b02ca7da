# A shortage suspends more channels than it requires (open)

- **Found by:** the simulator's `shortages`, in 15 of seeds 80001 to 80400.
- **How it shows:** with under ten channels, the mean number of served channels is below 70% of what a control run carries, such as 2 of 3 or 4 of 6.
- **Cause:** the cutoff keeps 85% of the measured capacity, and always less than all of it, so that the others can catch up. With so few channels, that rounding costs up to half of them.
- **Tried:** rounding up by half a channel more, to at most 120% of the measured capacity. Needless suspensions fell from 15 to 4, but stalls rose from 7 to 12, and one channel ended early.
  A served channel within 2 s comes first, so it is not merged.
- **Test:** the expected failure `known_issue.simulated_shortages`.
