# TLS records without copies

**Problem.** With TLS, `memmove` took 18 to 20% of mergers and edges. `SSL_write` and `SSL_read` each copy a byte twice, and we gathered small slices first.

**Roofline.** A byte needs one pass of AES-GCM on each side, and the kernel's copies. With vector instructions that pass took 0.12 µs per KB on this machine.

| Option | Outcome |
| --- | --- |
| Kernel TLS | The test kernel lacks it |
| A custom BIO that lends OpenSSL's buffer | It removes one of the two copies, and only when sending |
| OpenSSL performs the handshake, and our record layer calls its AEAD interface | Chosen, although [rejected earlier](encrypted-fanout.md). It is the split that kernel TLS makes, and has no cryptography of its own |

Output is encrypted from the queued slices into one buffer that stays in the cache, and sent from there. Input is decrypted into the body of the incomplete
frame and then into the shared read block. Only a record that two reads split, the first part of a frame that two reads split, and ciphertext that a full socket refuses are
copied. The `SSL` object is freed after the handshake. TLS 1.2 for RTMPS, and peers that ask for short records, stay with OpenSSL's record layer, which is also the other side in the tests.

## Each change

All runs are on a shared AMD EPYC guest. First `tls_roofline`: µs to encrypt and decrypt one message in memory, with one copy that sockets do not need. Three alternating runs at 7 to 22% steal:

| Message | 60ab4fd | The record layer | Also the cipher module, which only viewers' ports had |
| --- | --- | --- | --- |
| 200 bytes | 2.64; 2.84; 2.07 | 0.56; 1.17; 1.09 | 0.54; 0.63; 0.54 |
| 10 KB | 9.35; 11.95; 8.32 | 4.83; 9.02; 8.68 | 3.10; 3.61; 3.17 |
| 100 KB | 87.7; 109.6; 94.9 | 52.3; 88.1; 75.0 | 27.7; 30.8; 27.0 |

The limit for 10 KB is 2.4 µs. Then `dense_tls` cut to 50 channels on three mergers, without faults and with the logs on tmpfs. Other work left 4 to 8% of the machine idle, and steal was 19 to 26%.
The third round, in brackets, is not comparable, because the steal fell from 22% to 0 during it. No run had a violation.

| | Channels per core | Merger cores | Ingest cores | Edge cores |
| --- | --- | --- | --- | --- |
| 60ab4fd | 19.5; 19.1; (18.4) | 1.21; 1.33; (1.30) | 0.24; 0.24; (0.25) | 0.35; 0.35; (0.38) |
| The handshake pool alone | 19.9; 17.2; (25.2) | 1.19; 1.55; (0.97) | 0.26; 0.26; (0.18) | 0.34; 0.37; (0.30) |
| Both changes of the records | 22.4; 21.4; (36.7) | 1.07; 1.13; (0.64) | 0.19; 0.20; (0.12) | 0.25; 0.27; (0.18) |
| Not adopted: also no batching sleeps | 19.3; 20.3; (27.6) | 1.33; 1.18; (0.94) | 0.23; 0.25; (0.15) | 0.27; 0.25; (0.20) |

In one profile each, a merger's `memmove` fell from 15.8% to 4.3%, and its ciphers and OpenSSL from 13.1% to 10.9%.

**The batching sleeps stay.** Without them mergers took 4 to 46% more CPU time. The only pair without steal had a median delay of 4.4 ms instead of 6.4, for 25% fewer channels per core.

## What stands in the way

The data roles together now spend 20% in `send`, 7% in `recv`, 4% in `epoll`, 4% in the batching sleep and 10% in ciphers. Entering the kernel is 0.4%. The rest of those calls is TCP's work for
each segment and waking the receiver, which only fewer messages reduce.

**io_uring gains nothing measurable** for that reason. `relay_roofline`, µs to receive and answer a message, as the median and range of five alternating runs, without steal but with 6% idle time:

| Links; message | epoll | io_uring, one system call per iteration |
| --- | --- | --- |
| 1; 200 bytes | 27 (18 to 47) | 36 (15 to 47) |
| 8; 200 bytes | 6.5 (6.3 to 12.0) | 7.3 (5.4 to 7.8) |
| 8; 10 KB | 10.6 (9.9 to 12.4) | 11.4 (9.3 to 13.1) |
| 32; 10 KB | 9.4 (8.2 to 13.2) | 8.5 (7.2 to 11.7) |

A wake-up costs about 25 µs on this guest, four times a small message, so few and full links matter more than the interface.

## Cold caches

In a cluster, OpenSSL's EVP layer took 4 to 6% of mergers and ingests, because it looks up the nonce's length and the tag by name for each record, in code that is no longer cached.
The record layer now calls the provider's functions directly. In `tls_roofline`, whose caches are warm, five alternating runs on a busy Intel Xeon guest:

| Message | Through EVP, µs | Directly |
| --- | --- | --- |
| 200 bytes | 0.35 to 0.85, median 0.52 | 0.27 to 0.49, median 0.31 |
| 10 KB | 1.97 to 2.94 | 1.80 to 2.71 |

In one profile of an edge after it, `libcrypto` had 0.4%.

**Prefetching payloads gains nothing.** AES-GCM takes 0.7 µs for a cached frame of 10 KB, and 1.5 to 1.8 µs for one that it reads from or writes to memory. Prefetching every line first gave
1.5 to 1.7 µs, and huge pages 1.4 to 1.7. One core's memory bandwidth is the limit. The copies that remain are the kernel's, and the one into the log's batch, which is 2.3% of a merger.
