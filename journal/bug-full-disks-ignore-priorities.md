# Full disks ended the newest channels, whatever their priority

- **Found by:** a reviewer, a model, in the code of 0.3.0.
- **How it showed:** a channel with a raised priority ended, while older ones with priority 0 continued.
- **Cause:** the coordinator sorted the channels by age, and not by the rank that every other shortage uses.
- **Fix:** it sorts by rank. This costs nothing.
- **Test:** `DiskSpaceTest.ChannelWithAHigherPriorityOutlivesOlderOnes`, which was seen to fail without the fix.
