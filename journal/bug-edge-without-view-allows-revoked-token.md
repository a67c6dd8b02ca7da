# An edge without a view allowed revoked tokens

- **Found by:** An independent tester, a model, who tested the operator's tools.
- **How it showed:** An edge that had started without a coordinator answered `access` with 200, so nginx served another edge's files to a revoked token.
- **Cause:** The edge gave its HTTP threads the empty stops and revocations of a view that it had not received.
- **Fix:** It answers 503 until its first view, and nginx then asks another edge.
- **Cost:** A request in the first milliseconds of an edge gets 503 instead of waiting.
- **Test:** `HlsServerWithoutViewTest`, which was seen to fail. The tester's script passes.
