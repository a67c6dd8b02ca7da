# The token for all channels was accepted in a WebSocket URL

- **Found by:** an independent tester, a model, whose part was the client protocols, the edge and tokens.
- **How it showed:** `/live/show/stream?token=` played with the CDN's token, which every other URL refuses.
- **Cause:** the WebSocket route ran before the check of where a token came from, and the viewer's session did not know that.
- **Fix:** the HTTP worker passes a refusal along with the connection, and the edge sends it as `unauthorized`.
- **Test:** `test_web_socket_refuses_the_shared_token_in_its_url` in `leaks.Cdn`.
