# A token's bitrate limit did not apply below the channel's reservation

- **Found by:** An independent tester, a model, whose part was the clients.
- **Symptom:** A token for 500 kbit/s published 3,840 on a channel that an operator or an earlier publisher had reserved at 4,000.
- **Cause:** The ingest compared a measured rate with the limit only once it exceeded the reservation.
- **Fix:** It measures against the lower of the two.
- **Cost:** None.
- **Test:** `IngestValidationTest.BitRateOfAGrantAppliesBelowTheReservation`, seen to fail without the fix.
