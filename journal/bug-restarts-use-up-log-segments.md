# On a full disk, each restart of a merger lost a segment file

- **Found by:** an independent tester, a model, that followed up the other testers' leads.
- **How it showed:** another program kept the disks full. Six files became one in five restarts, and the channel stalled until space was freed.
- **Cause:** recovery truncated the last segment. The other program took that space, and the short file was deleted when it could not be extended for reuse.
- **Fix:** on a full disk, recovery zeroes the end of that segment and keeps its space. If no file is left for the new segment, it truncates all of them, as the only way to write again.
- **Cost:** on a full disk, a restart occupies a prepared segment until reclamation has emptied the previous one.
- **Test:** `FullDiskTest.RestartsKeepTheSpaceThatAnotherProgramWouldTake`.
