# In HLS, a still picture turns black after 15 s (open)

- **Found by:** An independent tester, a model. It is a cost of [making the edges agree](bug-hls-files-differ-between-edges.md).
- **Cause:** An edge that starts later can read only the retained output, and the picture leaves that. The log keeps the source frames of a pause, but not their processed form.
- **Considered, and not built:**

| Design | Problem |
| --- | --- |
| Edges that have the picture hold it, under other URLs than the black files | Behind a cache, a player would get playlists with different URLs for one segment |
| Retention waits for the picture | The log grows without limit while the audio continues |
| The gateway repeats the picture without a converter | It does not help native publishers, and unprocessed video would have no keyframe for a new edge |
| The leader logs the processed group of pictures again, and attaches it to a bundle every few seconds for packagers only | None known. It changes the log, the merge, the feed and the edge's cache |

- **Test:** The expected failure `hls_still_picture_turns_black`.
