# HLS players can show decode-only frames (open)

- **Found by:** A developer, a model, who [measured players](hls-segments.md).
- **Cause:** Neither H.264 nor an MP4 fragment has a flag that hides a picture, and an edit list belongs to the initialization section.
- **Tried:** FFmpeg discards the pictures of a fragment whose decode times overlap the previous one. With the decode-only frames in a fragment of their own, 50 ms earlier, the expected failure passed.
  It was not kept: decode times then go back within a segment, which the format forbids and Apple's players could not be tested with, and it relies on FFmpeg's demuxer, which browsers do not use for HLS.
- **Rejected on paper:** Holding the previous picture until the next keyframe. It would lose up to 2 s of frames to hide a few milliseconds.
- **Test:** The expected failure `RenditionTest.DecoderOutputsNoDecodeOnlyFrame`.
