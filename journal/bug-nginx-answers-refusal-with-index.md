# nginx answered every URL with index.m3u8 if the CDN's token was refused

- **Found by:** An independent tester, a model, that tested the clients and credentials.
- **How it showed:** After the CDN's token was revoked, playlists and segments had status 200 and the text of `index.m3u8`, and nothing was logged.
- **Cause:** Every 403 was taken for a refusal of the viewer, whose reason nginx fetches with the viewer's own token.
- **Fix:** A 403 for the file itself becomes 502, which the failure log records. A second tester, also a model, got the same text for 1 s after a viewer's token was allowed
  again, so nginx now asks for the reason at the requested URL.
- **Cost:** None.
- **Test:** `hls.playback.cdn`, which was seen to fail for both causes.
