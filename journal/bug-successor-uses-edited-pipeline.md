# A successor was built from the edited pipeline

- **Found by:** An independent tester, a model, whose part was installation, upgrade, restore and the control plane.
- **Symptom:** After a pipeline edit and a lost quorum, one broadcast continued without French, and one whose pipeline was renamed never continued.
- **Cause:** The coordinator expanded a successor's request, and a raised reservation, with the current configuration.
- **Fix:** `make_incarnation_config` copies the stored configuration of a running broadcast if the request has the same format and settings and adds
  no source. Each broadcast stores the cost model of its video stages, from which `change_reservation` computes a larger picture or frame rate. A
  broadcast of an earlier release has no model, and takes that of the configured stage with the same name and kind.
- **Cost:** About 40 bytes per video stage in each directory entry.
- **Test:** `BroadcastConfigTest.SuccessorKeepsItsConfigAfterThePipelineIsEditedAndRenamed` and
  `ReservationChangeTest.RaiseUsesTheCostsWithWhichTheBroadcastStarted`.
