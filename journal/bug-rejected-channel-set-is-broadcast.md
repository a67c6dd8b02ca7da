# A rejected `channel set` was broadcast in the languages that accepted it

- **Found by:** An independent tester, a model, that examined leases, stages and privacy.
- **How it showed:** Viewers of `es` got 3.1 s made with parameters that `ja` then rejected, while the command reported that nothing had changed.
- **Cause:** Each track handed over as soon as its own candidate had a result.
- **Fix:** A lease with pending parameters is granted only when every track of the change has had a result with them. A failover meanwhile starts with the
  confirmed ones.
- **Cost:** The fast tracks run twice until the slowest has loaded.
- **Test:** The lease script `parameter_change_of_two_tracks`.
