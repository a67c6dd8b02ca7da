# etcd's client port has no handshake timeout (open)

- **Found by:** a developer, a model; it was a known issue.
- **Symptom:** With etcd 3.4.23 and TLS, the peer port closed a silent connection after 5.0 s. The client port still had it after 130 s.
- **Cause:** etcd is a separate program, and that version has no flag for it.
- **Tried:** `--grpc-keepalive-interval=1s` with `--grpc-keepalive-timeout=1s`, its only flags about idle clients. The connection again stayed open for all of 130 s.
- **Not built:** A TLS proxy in front of the port, which the other coordinators need for membership changes. etcd would then have to trust plain connections on loopback, or every commit
  would be encrypted twice. A firewall that admits only coordinators closes the gap.
- **Test:** The expected failure `EtcdMemberTest.ConnectionsWithoutAHandshakeAreClosed`.
