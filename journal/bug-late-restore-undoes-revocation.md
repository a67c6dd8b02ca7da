# A restore undid a revocation that an outdated, but verified store had confirmed

- **Found by:** An independent tester, a model. Two failed mergers verified their old view, a key was revoked, and the coordinators restarted with the current mergers first.
- **Cause:** A restore lifts the blocks that the nodes' view lacks, unless a record shows that the store added them while it was not verified. This store had been verified, so it had no record.
- **Fix:** If the store has had a verified commit since it diverged from that view, which its version number shows, the restore keeps all of its blocks.
- **Cost:** A stop or revocation that the current mergers' view had lifted then returns, and must be lifted again.
- **Test:** `DivergedViewTest.RestoreKeepsARevocationOfAStoreThatFailedMergersHaveVerified`, which was seen to fail without the fix.

The same tester found two lesser bugs, for which no fix was tried:

- Mergers that `node remove` had removed stay up after a merge of views. Declaring them lost would delete the logs that the outdated store has placed on them. `known_issue.merge_keeps_removed_mergers` shows it.
- A coordinator of 0.3.0 lists branch records as revoked ids if the mergers are upgraded first. The changelog gives the order of roles. It has no test, because that needs the earlier program.
