# The HLS files of an ended show outlived its retention

- **Found by:** A model that fixed [the same for stopped shows](bug-stopped-hls-returns-after-retention.md).
- **How it showed:** An edge served the files for as long as someone requested one every 30 s, and `channel stop` no longer knew the show's name.
- **Cause:** An edge removed a finished stream only when it was unused.
- **Fix:** Once a second, it also removes the finished streams whose incarnation has left the directory.
- **Cost:** One timer for each edge. An edge that is cut off from the directory keeps the files until it learns of the removal.
- **Test:** `HlsServerTest.RequestsKeepNoEndedStreamBeyondItsRetention`, which was seen to fail without the fix. On a real cluster, a polled segment had the status 200 after the retention before, and has 404 now.
