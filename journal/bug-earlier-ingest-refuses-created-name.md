# During an upgrade, an ingest of 0.3.0 refused later shows of a created name

- **Found by:** a tester, a model, that upgraded the coordinators first, after a show of `channel create --playout-delay-ms`.
- **How it showed:** each later show of that name, and each resumption, got a final `invalid_request` at an ingest of 0.3.0.
- **Cause:** the coordinator applied the inherited settings to the new incarnation, but not to its `defaults`. An earlier ingest compares the empty fields of a request with those.
- **Fix:** the `defaults` include the inherited delay, and the inherited pipeline and languages if the incarnation runs that pipeline.
- **Cost:** `channel create` without those settings now adopts such a live show and keeps them, as it does for the first show.
- **What remains:** an ingest of 0.3.0 fills in `security.publish_pipeline` for an ordinary token, so by the code it still refuses to resume a show that has inherited another pipeline at an upgraded ingest.
- **Test:** `BroadcastConfigTest.RequestWithoutSettingsMatchesTheShowThatHasInheritedThem`, which was seen to fail without the fix.
