# An edge answered 404 for a show that was still on the air

- **Found by:** An independent tester, a model, that followed the other testers' leads.
- **Symptom:** Once the next show had started, an edge that had not packaged the previous one answered 504 and then 404.
- **Cause:** The packager opened streams by name only, and so always got the latest incarnation.
- **Fix:** A request that names an incarnation opens that one. Such a stream answers `index.m3u8` only once a request by name has led to the same incarnation.
- **Cost:** If a cold edge gets a media request before `index.m3u8`, it packages the backlog twice.
- **Test:** `HlsServerTest.EarlierIncarnationIsPackagedOnRequestAndNeverListedInTheIndex`.
