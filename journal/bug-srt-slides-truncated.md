# Slides over SRT were truncated

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** of ten slides from `mpegtsmux alignment=7`, viewers got two, or damaged ones, without a warning.
- **Cause:** after 1 s without video the parser emitted a PES packet without stuffing, although such a multiplexer keeps its end until the next picture.
- **Fix:** that timeout applies only if the sender has shown that it holds nothing back: by datagrams of varying size, or by a later datagram without video. Sizes alone failed an existing test, in which ffmpeg's only slide fills one datagram exactly, so FFmpeg's service description counts too. A packet that continues after all is reported as a loss, and ends the timeouts. Stuffing is now computed from all fields of the adaptation field.
- **Cost:** such slides appear when their end arrives, which is with the next slide.
- **Test:** `TransportStreamParserTest.PictureWhoseEndTheSenderHoldsBackIsNotTruncated`.
