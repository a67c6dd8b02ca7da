# The HLS files of a stopped show returned after its retention

- **Found by:** A tester, a model, that stopped an ended show, allowed its name again, and kept requesting one of its segments.
- **How it showed:** After the retention, an unrelated revocation made the edge serve the segment again.
- **Cause:** An edge keeps a finished stream while it is requested. It rebuilt the set of stopped incarnations from the directory, which no longer had the entry.
- **Fix:** An incarnation stays stopped for as long as the edge holds a stream of it.
- **Cost:** None.
- **Test:** `HlsServerTest.StopOfAnEndedStreamOutlastsItsDirectoryEntry`, which was seen to fail without the fix.
