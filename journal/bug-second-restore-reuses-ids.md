# A second restore of one backup reused an incarnation id

- **Found by:** a developer, a model, that reviewed the tests of [an earlier fix](bug-late-mergers-id-reused.md).
- **Symptom:** If no merger had stored the directory between two restores of one backup, both gave out the same ids. A merger that returned late discarded its log of such an id.
- **Cause:** Each restore skipped a million ids from the same number. Only the clock differs between the two.
- **Fix:** The skip also goes to at least a million times the Unix time in seconds. A random skip would not keep later ids greater, which clients rely on.
- **Cost:** After a restart of all nodes, ids have 16 digits. They stay below 2^53. A clock that is set back defeats the fix, and the late merger then still discards its log.
- **Test:** `ReusedIdTest.SecondRestoreOfOneBackupSkipsTheIdsSinceTheFirst`. `MergerThatReturnsLateDiscardsItsLogOfAReusedId` takes the same steps without a clock, and gets the reuse.
