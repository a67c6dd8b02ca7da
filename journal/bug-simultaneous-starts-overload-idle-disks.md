# Simultaneous starts overloaded idle, slow disks

- **Found by:** a developer, a model, while it added the estimate of a disk's bandwidth.
- **How it showed:** 24 channels that started at once on idle disks of 10 MB/s were all admitted, and the lowest were then suspended.
- **Cause:** an idle disk has no estimate, and no estimate meant no limit.
- **Fix:** such a disk gets 40 Mbit/s of starts, but at least four, until its reports cover them. A slow disk has an estimate by then. One that still has none is fast, and may get five
  times its measured channels. A limit of one large channel was not tried: every second start on an empty cluster would wait.
- **Cost:** in a burst on empty mergers, the starts beyond that limit wait 0.75 s per batch (2 s for sixteen starts of 30 Mbit/s).
- **Not fixed:** a disk that cannot carry that first step, and a burst of large channels beside a few tiny ones, whose commits give no estimate.
- **Test:** `DiskAdmissionTest.SimultaneousStartsDoNotOverloadIdleDisks`, which was seen to fail without the fix.
