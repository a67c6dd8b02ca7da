# `channel set` could not replace parameters with which a stage no longer starts

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** After the file of `overlay_image` was removed and the processor failed, the picture stayed withheld, and the command failed after 70 s
  without trying.
- **Cause:** Only a healthy holder started a lease with new parameters.
- **Fix:** A track whose leases fail, and whose units fall back, offers the pending parameters at once.
- **Cost:** None.
- **Test:** The lease script `parameter_change_of_failing_stage`.
