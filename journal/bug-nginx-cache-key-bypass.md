# The packaged nginx configuration served protected HLS without a token

- **Found by:** an independent tester, a model, who read the code against the documents of etcd, nginx, Boost and Linux.
- **How it showed:** with the URL's `?` written as `%3F`, a client without a token got playlists and segments, also after `channel stop`.
- **Cause:** `$uri` is percent-decoded. Such a URL missed the location that checks tokens, and its cache key in `location /` equalled the protected entry's key.
- **Fix:** each location has its own key prefix, and the location without a token check caches only paths of one plain segment, which are the player's files. Operators must copy the file again.
- **Test:** `hls.playback.cdn` requests a cached segment in that spelling.
