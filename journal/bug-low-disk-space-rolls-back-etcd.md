# Nearly full disks let an outdated etcd disk win

- **Found by:** an independent tester, a model, who followed other testers' leads.
- **Symptom:** Two coordinators had 100 MiB free, and the third had been down. After a restart of all nodes, a confirmed stop was gone and an id was reused.
- **Cause:** A disk is read through a copy. A failed copy counted as revision zero, so the only readable disk started the new cluster, which then erased the others.
- **Fix:** While any disk is unreadable, a new cluster needs a majority of disks that have data, because every acknowledged write is on one of those. The waiting members
  name the unreadable disks and read them again every 10 s.
- **Cost:** With two unreadable disks, or one beside an empty one, the control plane waits for the operator.
- **Test:** `StartRuleTest.OnlyTheMostCurrentDiskBootstraps`.
