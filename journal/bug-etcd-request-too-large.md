# Large stage parameters exceeded etcd's request size

- **Found by:** an independent tester, a model, who read the code against etcd's documents.
- **Symptom:** With 100 channels of 120 KB each, no coordinator became active after a loss of the etcd quorum.
- **Cause:** The copy into a new etcd cluster, and every ordinary commit, were cut by entry count alone. A node also sent its whole view in one frame of at most 64 MiB.
- **Fix:** Both are cut at 512 KiB, and a commit's timeout grows with its size. A view's configurations travel in frames of their own. A channel whose configured parameters exceed 256 KiB is refused.
- **Cost:** Large changes take more transactions.
- **Test:** `EtcdMemberTest.ANewClusterHasEntriesThatExceedOneRequestAndPage` and `LargeDirectoryTest.ChannelsWithLargeParametersAreCommittedAndRestoredInBatches`.
