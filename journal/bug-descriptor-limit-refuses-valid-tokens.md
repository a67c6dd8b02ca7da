# A node at its limit of descriptors refused valid tokens

- **Found by:** an independent tester, a model, who tried to break the [fix for withdrawn keys](bug-removed-key-stays-valid.md). No release has this bug.
- **How it showed:** a connected HLS client got 403 for 31 of 40 requests while the edge had no free descriptor.
- **Cause:** the reload took every failed read for a withdrawn key.
- **Fix:** a key stays if its file cannot be read but has the same inode, size and change time, which `stat` tells without a descriptor. Keeping all keys after such an
  error would let a flood of connections keep a withdrawn key valid.
- **Test:** `CredentialsTest.OnlyUnchangedKeysStayValidAtTheLimitOfDescriptors`.
