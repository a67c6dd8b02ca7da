# Two checkers accepted the report of a loss too widely

- **Found by:** reviewers, which are models, in the checkers' code.
- **Cause:** after any loss of two disks, the audit accepted "the rest of incarnation=N is lost" on every channel and incarnation. The simulator accepted any `cursor_expired` near the end of a partial
  copy, up to two checkpoints before the end of what a disk still held.
- **Fix:** the audit requires that the named incarnation was sent a unit during such a loss. The simulator requires that message, and accepts a later checkpoint on a disk only if the viewer was offered a salvage.
- **What remains:** the simulator does not check an output for missing units once one of its pinned viewers has got such an error.
- **Tests:** four cases of `report_loss` in `audit_checker_test.py`. The simulator's rule has no test of its own.
