# A suspension lasted for up to 21 s

- **Found by:** a reviewer, a model, in the simulated `capacity_loss`.
- **How it showed:** in 7 of 24 seeds a channel neither resumed nor ended after 10 s of suspension.
- **Cause:** a suspension expires only while its node announces an overload. The ingest named the first merger with a cutoff, which often had recovered while
  another one had not.
- **Fix:** the ingest prefers a merger that is still overloaded. None of the 24 seeds shows it now. This costs nothing.
- **Test:** `InputPacingTest.SuspensionExpiresWhileAnyOfItsMergersIsOverloaded`, which was seen to fail without the fix.
