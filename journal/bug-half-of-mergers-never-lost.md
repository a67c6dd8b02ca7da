# With half of the mergers down, none is declared lost

- **Found by:** an independent tester, a model, as a lead from reading.
- **Symptom:** By reading: their entries stay `down` until `node remove`, or until a new merger restores the majority. Repairs and successors do not wait for that.
- **Cause:** The coordinator cannot tell destroyed mergers from an outage.
- **Why it stays:** Declaring them lost is irreversible, and [has destroyed data](bug-outage-declares-mergers-lost.md). It is the intended rule.
- **Test:** `NodeRegistryTest.AbsentMergersWithoutReplicasStillCountAgainstTheMajority`.
