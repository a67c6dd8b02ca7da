# An empty spare replaces a last copy that is only slow (open)

- **Found by:** a model, in a sweep of the simulator's profile `shortages_and_faults`.
- **How it shows:** a live viewer passes an acknowledged unit that a running merger holds.
- **Cause:** the last copy sends no report for a new placement in time. The empty spare that the placement added becomes the last copy, and viewers leave the incarnation.
- **Tried:** an empty copy does not replace a connected last copy. One of the test's two cases still failed, so it was withdrawn. Letting no empty copy serve while any
  holder is connected was not tried; it would lengthen the gap after a power loss.
- **Test:** `LiveLastCopyTest.EmptySpareDoesNotReplaceASlowLastCopy` is skipped while the bug shows.
