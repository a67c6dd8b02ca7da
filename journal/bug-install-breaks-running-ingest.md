# Installing a release broke conversion in running 0.2.0 ingests

- **Found by:** an independent tester, a model, who followed the upgrade runbook.
- **How it showed:** after the new package was installed, and before the ingest's restart, a show with MP3 audio was refused.
- **Cause:** the running ingest starts the newly installed converter, and 0.3.0 had inserted a field into the middle of its request.
- **Fix:** the converter reads both layouts, which differ in size. Later fields are added as in the peer protocol.
- **Test:** `ConverterMessagesTest.ConverterReadsTheRequestsOfEarlierReleases`.
