# An election restarted the playout delay of released bundles

- **Found by:** An independent tester, a model, that checked its record of clients' requests.
- **Symptom:** A viewer waited 9 s for a show that had been released long before, after a merger that had restarted was elected.
- **Cause:** The winner's own first entry counted as entries of unknown age, so it assumed that the last unit had just arrived.
- **Fix:** Entries that a leader appends do not count.
- **Cost:** None.
- **Test:** `PlayoutDelayTest.ElectionDoesNotRestartTheDelayOfReleasedBundles`, seen to fail without the fix.
