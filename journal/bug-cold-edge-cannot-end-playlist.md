# An edge that reaches no merger of a lost incarnation answers 503 (open)

- **Found by:** A developer, a model, as the remainder of [ending playlists with the salvage](bug-hls-lacks-salvage.md).
- **Why this edge cannot end the playlist:** It has never packaged the incarnation, so it knows none of its segments. A playlist may only grow, and an ended one with fewer segments than another edge has listed would make
  players and caches drop the end of the show for good. After 503 they ask another edge, or this one again when a merger has returned. An edge that was packaging the incarnation does end its playlists.
- **Not built:** Fetching the files from another edge. It would not help if no edge has them.
- **Test:** The expected failure `HlsStreamTest.ColdEdgeEndsThePlaylistOfAnIncarnationThatItCannotRead`.
