# A token with a low bitrate limit refused every encoder

- **Found by:** an independent tester, a model, on the programs of 0.3.0.
- **How it showed:** `max_audio_kbps=128` refused ffmpeg at 64 kbit/s for `audio_kbps=160`.
- **Cause:** the gateway declared its default bitrates as if the encoder had asked for them.
- **Fix:** the defaults, and the bitrates of converted media, are lowered to the token's limits. The ingest still enforces the real rate.
- **Test:** `MediaGatewayTest.DefaultBitratesStayWithinTheTokensLimits`.
