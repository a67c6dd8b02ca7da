# The ports between nodes had no connection limit

- **Found by:** a developer, a model; it was a known issue.
- **How it showed:** by reading the code. A node accepted any number of identified connections, and 4,096 idle ones kept every new peer out.
- **Cause:** only unfinished handshakes were counted, and at their limit the newest was closed.
- **Fix:** a node accepts 16,384 connections, and at 4,096 unfinished handshakes closes the oldest. etcd is a separate program without a handshake timeout, so its ports still need a firewall.
- **Test:** `LinkPoolTest.AcceptsALimitedNumberOfConnections` and `IdleConnectionsDoNotKeepAPeerOut`.
