# A full pool refused the successors of its own broadcasts

- **Found by:** An independent tester, a model, whose part was the other testers' leads.
- **Symptom:** After an edit of a stage's cost, or a plain upgrade from 0.2.0, the broadcasts of a full video pool stayed off air at a lost quorum.
- **Cause:** A successor took over its predecessor's reservation only if all tracks were equal. Otherwise both had to fit.
- **Fix:** The successor has the stored tracks, and admission always releases those of a live predecessor first.
- **Cost:** None.
- **Test:** `BroadcastConfigTest.SuccessorTakesOverTheReservationInAFullPool`.
