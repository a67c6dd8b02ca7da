# A stolen node key can supply a directory

- **Found by:** a [review of the access control](access-control.md), by a model.
- **Symptom:** See [the first fix](bug-forged-view-undoes-revocations.md) for what remains.
- **Cause:** Views are not signed.
- **Why it stays:** Ignoring the views of ingests and edges would lose the changes that no merger has stored yet. A code from the coordinators' shared key would not
  protect nodes that fetch a view from a merger. So it takes a public-key signature over every version, and a rule for the unsigned views of earlier releases. That was
  not built.
- **Test:** The expected failures `KnownRestoreIssueTest.ForgedViewOfAMergerUndoesNoRevocation` and `ForgedViewOfAnEdgeAddsNoNode`.
