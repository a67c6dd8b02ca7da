# Duplicate packets and restarted counters were taken for packet loss

- **Found by:** two independent testers, both models.
- **How it showed:** three duplicate MPEG-TS packets cost 150 of 360 pictures, and joined files each lost their last one. The operator was told to raise the SRT latency.
- **Cause:** any irregular continuity counter discarded the open PES packet.
- **Fix:** a packet with the previous counter and payload is ignored. A PES packet that ends in stuffing is complete. A jump between two PES packets is reported only if the timestamps have a gap, or if the next picture is no recovery point.
- **Test:** `TransportStreamParserTest.DuplicatePacketsAreIgnored` and `JoinedStreamsLoseNoFrame`. `LostPacketDropsItsFrameAndMarksTheNext` now also expects the complete frame before the loss.
