# A primary's end at a lost quorum ended the show although a backup waited

- **Found by:** An independent tester, a model, whose primary unpublished just after two mergers were killed. One or two of 16 channels ended, and their backups started new shows.
- **Cause:** A leader leaves the stream to a backup that has recently asked for it. The successor's leader could get the primary's end before the backup's first request.
- **Fix:** A successor's leader, and a new leader whose directory entry lists backups, start as if a backup had just asked.
- **Cost:** An encoder's end at that moment is logged up to one takeover timeout later.
- **Test:** `InputStreamTest.EndJustAfterALostQuorumWaitsForABackupsFirstRequest`, which was seen to fail without the fix.
