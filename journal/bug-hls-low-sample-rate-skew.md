# In HLS, audio of a low sample rate is off after a pause (open)

- **Found by:** A developer, a model, who [measured players](hls-segments.md#audio-below-2205-khz). It affects only native publishers, because the gateway converts such audio.
- **Why no packager can fix it:** Chromium plays audio by its sample count, and AAC-LC has only frames of 1,024 samples, which last 128 ms at 8 kHz. Whatever fills a pause of 320 ms lasts 256 or 384 ms, so the
  audio after it is at least 64 ms off. Only decoding and encoding it again would help, and an edge has no codec.
- **What remains:** The part is marked `shifted`, and the bundled player seeks there, which restores the sync.
- **Test:** The expected failure `RenditionTest.AudioOfALowSampleRateIsInSyncAfterAPause`.
