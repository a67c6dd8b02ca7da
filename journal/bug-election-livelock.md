# Coordinators deposed each other while they loaded a large directory

- **Found by:** an independent tester, a model, who read the code against etcd's documents.
- **Symptom:** With 50,000 revocations, a failover was followed by 24 elections in 40 s, and no command was confirmed.
- **Cause:** The winner did not renew the leader record during the load. The load was also quadratic, because etcd visits the whole remaining range for each page of 512.
- **Fix:** The winner renews the record while a second thread loads. Pages are sized by bytes, up to 16,384 entries, and end with their kind of key.
- **Cost:** One more thread and etcd connection per coordinator.
- **Test:** `LargeDirectoryTest.OneStandbyTakesOverAlthoughTheLoadOutlastsTheTakeoverTimeout` and `LoadOfADeposedCoordinatorIsDiscarded`.
