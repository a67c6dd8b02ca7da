# One silent name server made a failover take 11 s

- **Found by:** an independent tester, a model, that read the code against the documents of its platforms.
- **How it showed:** nodes advertised host names, the first of two name servers fell silent, and two mergers were killed.
- **Cause:** every new link waited for a fresh lookup, which took 5 s.
- **Fix:** a node resolves the peers that it may dial when they appear in the directory, and keeps each name's last addresses. A connection uses those if its own lookup fails or takes 50 ms, or 250 ms if they are over 30 s old. A later result replaces an address that has not accepted yet.
- **Cost:** one lookup per such peer and change of its entry. While lookups are slow, the first attempt after a change of address goes to the old one.
- **Test:** `Resolver.ConnectionsUseTheLastResultWhileTheNameServerFailsOrIsSilent`.
