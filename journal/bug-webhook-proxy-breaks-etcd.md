# A proxy for the webhook stopped the control plane

- **Found by:** an independent tester, a model, who read the code against the documents of etcd, nginx, Boost and Linux.
- **How it showed:** with `https_proxy` set and etcd listening beyond loopback, no coordinator became active.
- **Cause:** etcd inherited the variable, and used the proxy to reach its own gRPC port and its peers.
- **Fix:** etcd starts with `no_proxy=*` and `NO_PROXY=*`. The coordinator's own etcd client never reads these variables.
- **Test:** `EtcdMemberTest.EtcdIgnoresAProxyInTheEnvironment`.
