# Open: during a restore, ingests and edges report a live show as expired

- **Found by:** An independent tester, a model, in 3 of 3 runs.
- **How it shows:** After a power loss, the coordinators start from a backup or from empty disks. A merger that failed before the show began registers 5 s before the show's mergers. The publisher gets `channel_ended`,
  and the viewer `cursor_expired` without its last frames. The restore then succeeds, and no log is deleted.
- **Cause:** The first merger's contact makes the store skip ids, and ingests and edges take every skipped id for a removed one. Only mergers have a stored view to compare with.
- **Considered, but not tried:** Publishing the skip with the first new channel would lose it at a coordinator failover, and so reuse ids. Answering `unavailable` for skipped ids would leave clients
  retrying for ever if the later mergers never return. A fix needs the view to say whether its store is verified.
- **Test:** The expected failure `known_issue.outdated_store_ends_live_show`.
