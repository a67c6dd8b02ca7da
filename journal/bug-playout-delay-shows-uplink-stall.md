# A playout delay did not hide a stall of the uplink

- **Found by:** An independent tester, a model, who reviewed the fix of [the bypass](bug-playout-delay-bypass.md).
- **Symptom:** With a delay of 8 s, a stall of 3 s froze viewers if the encoder dropped frames, sent slides, or was only congested.
- **Cause:** A gap in one source's timestamps cancelled its catch-up, although the other source proved the stall. A catch-up also timed out while the lateness still grew.
- **Fix:** The progress of either source lowers the late ranges of both. A step up to the declared unit interval is no gap. Growing lateness extends the timeout.
- **Cost:** None.
- **Test:** The four tests `PlayoutArrivalTest.*IsHidden`, all seen to fail without the fix.
