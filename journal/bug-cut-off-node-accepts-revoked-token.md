# A node that is cut off accepts a revoked token

- **Found by:** a [review of the access control](access-control.md), by a model.
- **Symptom:** By reading: an ingest or an edge that reaches no coordinator, and no merger that does, does not learn of a revocation.
- **Cause:** It receives exactly the same messages as when all coordinators are down and nothing was revoked, so it must answer alike in both cases.
- **Why it stays:** It could only refuse every token. Clients present theirs at each reconnect, so any failure would then end live channels while the coordinators are
  down, against the promise. A node that reaches such a merger fetches its view; it asks one every 2 s.
- **Test:** `RestoreTest.NodeThatReachesOnlyMergersLearnsOfARevocation` covers the part that works. `NodeThatIsCutOffRefusesARevokedToken` is the expected failure.
