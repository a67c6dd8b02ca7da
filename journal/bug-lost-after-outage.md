# Mergers that returned last from a long outage were declared lost

- **Found by:** an independent tester, a model, of replication and storage.
- **Symptom:** Of seven mergers, three started 2 s after the others, with intact disks. They were refused, and every unit of their channel was gone.
- **Cause:** The silence counted from the disconnect, and the majority was checked only at the moment of the verdict. Removing the absent mergers without replicas also
  made a minority a majority.
- **Fix:** A merger is declared lost only if most mergers have been connected for the whole `lost_timeout_s`. Until then, absent mergers without replicas stay listed
  while any replica is away.
- **Cost:** A merger that is really gone is declared lost up to one timeout later. Its replicas move as early as before.
- **Test:** `NodeRegistryTest.MergersThatReturnLastAfterALongOutageAreNotLost` and `AbsentMergersWithoutReplicasStillCountAgainstTheMajority`.
  `PlacementTest.LostTimeoutSparesMergersWhileMostAreDown` had expected the immediate verdict, and now expects it after the timeout.
