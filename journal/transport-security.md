# Transport security

## Problem

Nodes beyond loopback need authenticated, encrypted connections, and the plaintext path must not get slower.

## Design

| Option | Outcome |
| --- | --- |
| OpenSSL on the socket (`SSL_set_fd`) | Not built. Decrypted input can wait inside the session where epoll does not see it, and every record is a system call |
| Kernel TLS | Not built. It would save a copy, but needs a kernel module that cheap virtual machines may lack |
| An I/O-free session with its own BIO | Chosen. The connection keeps one vectored write for each iteration and its graceful close. Plaintext pays one null test for each read and write |

Output is encrypted lazily, 128 KiB at a time, so that a backlog stays in the plaintext queue that the roles' limits
measure. Peers are checked against the authority only, not by host name, so that a replacement processor needs no
new certificate. Tokens are HMACs, so ingests and edges check them without a coordinator.

## Measurements

60 channels and 1,740 viewers at 2.5 Mbit/s on two edges, 1,500 of them joining within 2 s; 14 s; plaintext and
`bench --credentials` alternately. The 32-core AMD EPYC was shared with other work, so only the pairs compare, and the
delay figures say little.

| Key exchange | Load average | Run | Channels per core, plain / TLS | Viewers per core | Join p99, ms |
| --- | --- | --- | --- | --- | --- |
| P-384 | 22 to 36 | 1 | 21.7 / 18.0 | 2,195 / 1,096 | 18 / 2,970 |
| | | 2 | 25.4 / 18.9 | 2,333 / 1,045 | 23 / 2,200 |
| | | 3 | 24.1 / 18.9 | 2,197 / 585 | 16 / 7,823 |
| X25519 | 53 to 67 | 1 | 28.5 / 26.2 | 2,196 / 1,151 | 141 / 835 |
| | | 2 | 49.7 / 42.1 | 3,060 / 1,567 | 92 / 1,761 |
| | | 3 | 35.6 / 28.0 | 2,333 / 1,212 | 141 / 599 |

The first series showed joins of seconds, with 82% of an edge's time in libcrypto during the ramp. The first guess,
the certificate's key type, was wrong: P-256, Ed25519 and RSA-2048 all took about 3 ms. The machine's OpenSSL
configuration prefers P-384 for key exchange, for which OpenSSL 3.0 has only generic code. The contexts now state
their own order: X25519, P-256, P-384.

| One handshake, in memory | Server | Client |
| --- | --- | --- |
| P-384, P-256 certificate | 2,710 µs | 3,267 µs |
| X25519, P-256 certificate (chosen) | 283 µs | 736 µs |
| X25519, Ed25519 certificate (browsers do not accept it) | 242 µs | 494 µs |
| X25519, RSA-2048 certificate | 709 µs | 683 µs |

What remains: TLS halves an edge's viewers per core and adds about 75 KB for each viewer, because each viewer needs
its own ciphertext where plaintext shares one buffer. [Handshakes](tls-handshakes.md) and [records](tls-records.md) were
redesigned later.

Repeated with `scenarios/tls_cost.toml` on 18 reserved cores, as plain / TLS: 26.5 / 20.5, 25.5 / 19.4 and 23.2 / 18.5
channels per core; 2,496 / 1,260, 2,460 / 1,273 and 2,362 / 1,265 viewers per core; join p99 15 / 42, 28 / 44 and
17 / 40 ms. The X25519 joins of about a second above did not recur.

## The gateway's own connection

The RTMP and SRT gateway publishes through an ingest's client port, at first as any client does, with a host check. On
three systemd machines, an ingest whose advertised host was not in its certificate accepted ffmpeg's stream and published
nothing, without a log line. A public certificate for the service's name would have failed the same way. Trusting such a
certificate's issuer without a host check would accept any of the issuer's customers. So the gateway checks the cluster's
authority if the ports use node certificates, and otherwise requires exactly the configured certificate.
