# An edge answered 404 for an HLS file that another edge listed

- **Found by:** A developer, a model, as a cost of [ending playlists with the salvage](bug-hls-lacks-salvage.md).
- **How it showed:** After a lost quorum, the edges' last files differ. With a short retention, an edge that starts to package a channel lacks its oldest segments. Both answered 404, which nginx passes on,
  although another edge had the file.
- **Fix:** The edge answers 503 for a file that another edge may list: one that is named by its content, or a recent one after a divergence or before the start of a shortened backfill. nginx then asks each edge.
- **Cost:** Such a request reaches every edge if none has the file, and ends with 503 instead of 404.
- **Still open:** A client without a cache must change its edge itself. Edges do not fetch files from each other.
- **Tests:** `MissingFileTest`. Its two tests of the status were seen to fail; the other two are expected failures.
