# Sound from before a suspension was played after it

- **Found by:** CI, in which `SuspensionTest.EncoderViewersAndHlsContinueAfterIt` failed now and then.
- **How it showed:** If the suspension began during a beep, the first packet after it had a part of that beep, seconds out of sync. The test counted 19 beeps for 18 flashes.
- **Cause:** AAC packets overlap, and the audio stages decoded and filtered across a gap in the timestamps.
- **Fix:** After a gap of over 40 ms the decoder discards its overlap. At one of over 400 ms the stage first completes its results with silence, as it does in real time.
- **Cost:** The last packet before a gap fades out.
- **Test:** `Denoise.SoundBeforeAGapIsNotPlayedAfterIt`, which was seen to fail. So was the end-to-end test, with its suspension moved onto a flash.

The end-to-end test was wrong too. HLS holds the last picture during a suspension, and the test took a held flash for several, of which it excused one. It also assumed that no cut
separates a flash from its beep, and that no withheld frame hides the start of a flash. It now checks every held picture, and omits only an event that starts at the cut.
