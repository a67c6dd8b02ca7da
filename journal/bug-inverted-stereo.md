# Speech with stereo channels of opposite polarity got no captions

- **Found by:** A model that tried the kinds of input in public bug reports.
- **How it showed:** With the right channel inverted, as by a balanced cable in a stereo input, the recognizer found no word.
- **Cause:** The channels cancelled each other in the mono signal that models get.
- **Fix:** The downmix inverts one channel while the difference of the channels has four times the energy of their sum. Viewers' audio is unchanged.
- **Cost:** None.
- **Test:** `AudioModelTest.StereoOfOppositePolarityDoesNotCancelInMono`.
