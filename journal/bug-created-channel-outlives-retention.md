# A created channel's video outlived a retention below 60 s

- **Found by:** an independent tester, a model, who reviewed the fix of [lost settings](bug-created-settings-shed-by-publisher.md).
- **Symptom:** With `retention_s = 5`, the ended show of a `channel create` stayed readable and on disk for 60 s.
- **Cause:** The whole entry, and so its replicas, stayed for the sake of the operator's settings.
- **Fix:** At the retention, or when a full disk needs its space, the entry is marked as expired. Mergers and edges treat it as removed; coordinators and ingests still read its settings.
- **Cost:** One field in the entry. Mergers and edges of 0.3.0 ignore it. A restore from a merger's view loses the settings of an expired entry.
- **Test:** `BroadcastConfigTest.OperatorsSettingsDoNotProlongTheRetention`.
