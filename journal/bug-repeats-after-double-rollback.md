# Viewers got repeats after a double rollback

- **Found by:** The simulator, whose checker excused it.
- **Symptom:** After both disks of a committed entry were rolled back, connected viewers got units twice, with falling timestamps.
- **Cause:** The log was decided again, and the edge continued by bundle index alone.
- **Fix:** After each new subscription, `TimestampGuard` compares the first new unit of each track with the cache. A repeat ends the feed's viewers with `cursor_expired`.
- **Cost:** A resubscription decodes up to eight bundles per output.
- **What remains:** An edge without the earlier bundles cannot check a viewer that resumes there, because a cursor has no timestamp. The C++ library therefore checks the first unit of each track after a
  reconnect itself (`NativeSessionTest.ViewerThatChangesItsEdgeGetsAnErrorInsteadOfTheRepeatsOfARolledBackLog`, which showed the repeats before). The player does not.
- **Test:** `ViewerSessionTest.ViewerGetsAnErrorInsteadOfTheRepeatsOfARolledBackLog`. The named test failed with the fix disabled.
