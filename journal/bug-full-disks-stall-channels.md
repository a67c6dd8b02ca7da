# Full disks stall the channels that remain (open)

- **Found by:** the scenario `disk_space_loss` with twelve channels of 20 Mbit/s instead of two, and its fault at 2 s.
- **How it shows:** the remaining channels had gaps of about 3 s, and were 7 to 9 s late, in both of two runs.
- **Cause:** the logs fill before the ends of the lowest channels free anything. An ended channel stays readable for 3 s, so that the viewers of a failed edge can resume.
- **Tried:** expiring ended channels after 0.5 s while a log is full. The gaps were 0.2 and 0.9 s in two runs, of which the first had admitted only nine channels. It is not merged, because
  it deletes acknowledged units that a viewer may not have received yet, which is worse than a stall. Keeping both promises needs space that is allocated before the disk fills.
- **Test:** the expected failure `DiskSpaceTest.FullLogsGetSpaceBeforeTheRemainingChannelsStall`.
