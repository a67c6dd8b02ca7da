# Audio above 64 MiB in one bundle ended the output

- **Found by** an independent tester, a model, whose part was the client protocols.
- **How it showed.** Nine packets of 4 MiB within 18 ms were acknowledged. The edge refused their bundle and reset its link 20 times a second.
- **Cause.** Only a group of pictures was bounded, not the audio beside it.
- **Fix.** The leader rejects a packet with `audio_too_large` before logging it if 80 ms of audio would exceed 8 MiB or 1,024 packets. With the largest group of pictures,
  the source units of a bundle then always fit.
- **Cost.** A new reject reason. The highest audio rate that a channel can declare needs 100 KB in 80 ms.
- **Test.** `PausedInputTest.AudioThatExceedsOneBundleIsRejected`.
