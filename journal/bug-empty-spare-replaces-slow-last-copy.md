# An empty spare replaces a last copy that is only slow

- **Found by:** a model, in a sweep of the simulator's profile `shortages_and_faults`.
- **How it shows:** a live viewer passes an acknowledged unit that a running merger holds.
- **Cause:** the last copy sends no report for a new placement in time. The empty spare that the placement added becomes the last copy, and viewers leave the incarnation.
- **Fix:** an empty copy does not become the last copy while a holder without a report is connected. Protecting only a connected last copy was not enough, because a late report first clears the choice.
- **Cost:** if every holder of the log loses power beside an empty spare, viewers wait up to 1.5 s for the coordinator to disconnect them.
- **Test:** `LiveLastCopyTest.EmptySpareDoesNotReplaceASlowLastCopy`, whose two cases showed the bug without the fix.
