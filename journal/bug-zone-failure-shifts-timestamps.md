# A zone's failure shifts a running publisher's timestamps (open)

- **Found by:** an independent tester, a model, that read the fix for a takeover that an outdated replica hides.
- **How it shows:** if the active coordinator fails with two mergers, the successor's timestamps start two months later. No unit is lost, and the discontinuity is announced. 0.3.0 continued the timeline.
- **Cause:** the new coordinator has no report of the old leader, so it cannot rule out a takeover, and nothing else confirms the session.
- **Why the fix stays:** without it, timestamps can go backwards, which is worse. No other proof of the session has been tried.
- **Test:** the expected failure `zone_failure_shifts_timestamps`.
