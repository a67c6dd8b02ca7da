# An expired cursor moved to the successor without an error

- **Found by:** An independent tester, a model, who checked a record of clients against the promises.
- **Symptom:** After a lost quorum, a viewer whose cursor had expired got a plain discontinuity, and missed output that was still retained.
- **Cause:** Every error of a feed moved a viewer to the successor.
- **Fix:** While the incarnation is in the directory, the viewer gets `cursor_expired`. Afterwards the edge cannot tell whether the cursor was at the end, and still moves it.
- **Cost:** Such a viewer must start again without a cursor.
- **Test:** `ViewerSessionTest.ExpiredCursorIsNotMovedToTheSuccessor`. The named test failed with the fix disabled.
