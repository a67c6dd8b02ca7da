# TLS handshakes off the event loops

**Problem.** With credentials, 215 of 597 nodes had registered after 100 s. Coordinators performed handshakes on their one loop, oldest first, also
for peers that had left, and those peers had dialed again. Edges had threads for viewers' handshakes, but without a queue that could skip or refuse.

## Design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who owns the threads? | Each TLS context, so a flood of viewers never delays an edge's links, and an edge's native and HTTP ports share one bound | One pool per loop: each of 16 HTTP threads would have its own threads and its own limit |
| When do they start? | With the first handshake, and another at four handshakes per thread | At startup: 1,000 nodes on one machine would hold 4,000 idle threads |
| What goes first? | Begun and outgoing handshakes. Events are handled between any two steps, so a closed peer leaves the queue at once | Arrival order: second flights wait behind the whole queue, and the work already done is lost |
| What is refused? | A new ClientHello, if 1,024 wait on its thread or the oldest has waited 500 ms | The oldest: its client has waited longest, and learns latest that it should go elsewhere |
| How does a client see progress? | The phase, and the time of the last step. Waiting for its own threads counts as progress | An early ChangeCipherSpec as a sign of life: OpenSSL has no version yet at that point |

A kernel accepts TCP for a paused process, so silence after the ClientHello is ambiguous. The server's bound of 500 ms resolves that. A link gives
up after 1 s without progress and then doubles that, up to 5 s. It does not double while TCP is still connecting, because the peer has spent nothing yet.

## Cost

CPU time of one handshake in memory, in µs, from `tls_roofline`. Three alternating runs on a shared AMD EPYC guest with OpenSSL 3.0.19, at 5 to 23% steal
and no idle time, so only large differences count.

| | 60ab4fd | No automatic chain, and tickets | Also the [record layer](tls-records.md) and cipher module | Resumed |
| --- | --- | --- | --- | --- |
| Peer, server | 1,133; 1,383; 1,380 | 940; 905; 821 | 750; 1,053; 860 | 258; 339; 310 |
| Peer, client | 1,166; 1,478; 1,441 | 1,014; 965; 903 | 767; 1,117; 877 | 272; 364; 336 |
| Viewer, server | 296; 408; 269 | 443; 350; 335 | 380; 473; 418 | 374; 386; 363 |
| Viewer, client | 793; 1,094; 667 | 1,059; 768; 783 | 864; 1,070; 906 | 360; 367; 342 |

- **The automatic chain** made each peer verify its own certificate in every handshake and send the authority's too, which the other side then decoded.
- **A peer's ticket names a session in the server's cache.** A self-contained ticket holds the client's certificate, and decoding certificates is the largest
  item of the profile: 19% of the handshakes' time, two thirds of it OpenSSL 3.0's search for a key decoder.
- **A viewer's first handshake became about 100 µs dearer for the edge,** through the ticket and the second derivation of the traffic keys. With a P-256
  certificate, resumption saves the edge little, because signing is only 45 µs. It saves the client 60%, and an RSA certificate's signature of 430 µs.
- The key type stays P-256 with X25519, as [measured earlier](transport-security.md). The rest of the profile is flat.
- Not built: resumption without a key exchange, which loses forward secrecy; and ticket keys that all nodes share, with which a merger's key could forge a coordinator's session.

## Resumption checks no certificate

So a session lasts 12 hours from its full handshake, a peer's resumption does not extend that (a client's does, but it has no certificate), and no session is kept if any certificate of the peer's chain
expires sooner. A client finds sessions by the dialed address, so the host check carries over. Sessions live in memory, and a new authority needs a restart, which ends them.
