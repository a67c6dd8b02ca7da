# The salvage of an ended show had a higher id than the next show

- **Found by:** a tester, a model, in a recorded run: the salvage had id 42, and the next show 41.
- **Cause:** the salvage's ids were reserved when the log lost its quorum, which can happen after the next show has started.
- **Fix:** they are reserved at the latest when the name's next incarnation starts.
- **Cost:** a name's next show skips two ids, and rewrites one directory entry, if the previous show is still retained.
- **Test:** `ChannelEndTest.SalvageOfAnEndedShowPrecedesTheNextShow`, seen to fail without the fix.
