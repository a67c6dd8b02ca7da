# etcd's ports have no handshake timeout

- **Found by:** a developer, a model; it was a known issue.
- **Symptom:** By reading: connections that never finish their handshake stay open.
- **Cause:** etcd is a separate program, and its version 3.4 has no flag for that.
- **Why it stays:** It would take a proxy in front of each member, on the path of every commit and heartbeat. That was not built. A firewall that admits only coordinators
  closes the gap.
- **Test:** None.
