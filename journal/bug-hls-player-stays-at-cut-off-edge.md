# Over HLS, the player never left an edge that answered 503

- **Found by:** An independent tester, a model, who tested the clients.
- **How it showed:** The page reconnected to a cut-off edge for as long as the partition lasted, although it knew a healthy one.
- **Cause:** The player looked for another edge only if its own did not answer at all.
- **Fix:** After each 503 it asks one other edge for the playlist, and restarts there if it gets one.
- **Cost:** None without a 503.
- **Test:** `hls.playback.full_edge`, which was seen to fail. The tester's script passes.
