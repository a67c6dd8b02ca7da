# A damaged entry kept a last copy from ending its output

- **Found by:** a developer, a model, by reading.
- **How it showed:** two disks were lost, and the third could not read one of its last entries. Pinned viewers got no salvage, no end and no error.
- **Cause:** the last copy repeated the failed read for ever.
- **Fix:** once no merger can repair the entry, the salvage has the bundles that do not depend on it, and ends with `cursor_expired`. A later repair rebuilds it.
- **Cost:** the readable units after the damage are not served, because their indexes would differ from those of an intact copy.
- **Test:** `LastCopyTest.SalvageEndsWithAnErrorAtADamagedEntry`, seen to fail without the fix.
