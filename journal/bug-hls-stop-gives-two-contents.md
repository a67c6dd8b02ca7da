# After a stop, public HLS stayed readable, and differed between edges

- **Found by:** an independent tester, a model, who followed up earlier leads. The 4 s of access were a known issue.
- **How it showed:** for 4 s after `channel stop`, two edges served the last segment with different lengths under one immutable URL.
- **Cause:** each edge completed the open segment wherever it was, and public files stayed so that recorders could see the end.
- **Fix:** a stop leaves the open segment incomplete, and every media file is 410 at once. Only the ended playlists stay for 4 s.
- **Cost:** a recorder loses what it had not fetched before the stop. A cache may still hold public files for 60 s, unless it checks `access` as the nginx configuration does.
- **Test:** `HlsStreamTest.StopEndsPublicPlaylistsAndRemovesTheirMediaAtOnce`.
