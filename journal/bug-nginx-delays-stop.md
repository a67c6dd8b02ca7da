# The nginx configuration delayed a stop or a revocation

- **Found by:** A developer, a model, who compared the manual with the configuration. An independent tester, a model, then found that parallel requests got an answer of any age.
- **How it showed:** nginx served cached files for over 1 s after every edge had refused the token.
- **Cause:** It cached the answers of `access`, and used an expired one while it fetched the next.
- **Fix:** It asks an edge for each request. It no longer needs a module that hashes tokens.
- **Cost:** Edges get one small request for each request of a viewer, instead of one a second for each token. They still send each file only once.
- **Test:** `hls.playback.cdn`, which was seen to fail with the previous configuration.
