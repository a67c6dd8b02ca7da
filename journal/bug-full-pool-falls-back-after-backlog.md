# A full pool can fall back while it catches up (open)

- **Found by:** A developer, a model, who ran `FullPoolTest.CatchesUpOnTheBacklogOfAllChannelsWithoutFallback/WholeTracks` with other seeds.
- **How it shows:** Of seeds 1 to 40, nine fail only because their simulated processors are too small, so that admission refuses a channel. In seed 31, one of 36 channels falls back for 17 frames.
- **Cause:** That track was taken over twice from a slow processor, and missed its deadline meanwhile.
- **Tried:** No hedge of a late holder while every processor reports saturation. Seed 31 still fell back, so the change was not kept.
