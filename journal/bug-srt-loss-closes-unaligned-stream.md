# One lost SRT packet ended a show

- **Found by:** an independent tester, a model, whose part was RTMP, SRT and HLS.
- **How it showed:** with `pkt_size=1456`, one unrecovered packet closed the connection with "not an MPEG transport stream".
- **Cause:** the parser cut the input every 188 bytes and never searched for the sync byte.
- **Fix:** `TransportPacketSplitter` checks the following sync byte, so that it also drops the packet that was joined across the loss, and resumes at four sync bytes in a row. A stream may start within a packet.
- **Test:** `TransportStreamParserTest.LostDatagramOfAnUnalignedStreamCostsOnlyItsFrames` and `StreamMayStartWithinAPacket`.
