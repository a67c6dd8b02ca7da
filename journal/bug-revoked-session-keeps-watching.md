# Revoking the session of an HLS URL was confirmed and did nothing

- **Found by:** an independent tester, a model, who tested the operator's tools.
- **How it showed:** `token revoke` with the `session` of a leaked URL succeeded, and the URL still answered 200.
- **Cause:** a session has the shape of a token, so its id was stored, but edges compared only the id of the token from which it was derived.
- **Fix:** edges compare the session's own id too.
- **Test:** `HlsServerTest.SessionTokenCanBeRevokedByItself`.
