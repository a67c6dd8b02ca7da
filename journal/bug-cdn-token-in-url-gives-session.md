# A CDN's token for one channel in a URL gives viewers a session (open)

- **Found by:** A review of the project's own documents by a model.
- **How it shows:** A CDN that adds `?token=` to its requests, and shares the `private` playlists, passes on a `session` that also works directly at the edges.
- **Why the edge cannot prevent it:** That request equals, byte for byte, the one of a viewer whose own token a proxy passes through, and that viewer needs the session. Binding the
  session to the requester's address would break roaming viewers and proxies with several addresses. Only the token can tell the two apart, and the CDN's documented token, for `*`, is refused in URLs.
- **Test:** The expected failure `HlsServerTest.CdnWithATokenForOneChannelInItsUrlPassesOnNoSession`.
