# Who may publish what, and how it is taken back

**Problem:** by following the documents of 0.1.0, a seller could publish without blur, an encoder was back within 6 s of
`channel stop`, and any stage program could read the key that issues admin tokens.

## Grants

| Option | Verdict |
| --- | --- |
| Settings for every channel name in etcd | A write for each seller, and a backend that must reach the admin API. Kept only as `channel create`, for one broadcast |
| A callback to the backend for each connection | A reconnect after a node failure would depend on it |
| Signed claims in the token | Chosen. Ingests decide alone |
| The same with a public key | Verifiers could issue nothing, but released tokens need the secret on ingests anyway. One HMAC key per scope instead |

Claims set the values instead of listing allowed ones, so the stream key needs no parameters. The default for tokens is the
first pipeline that blurs, not the first pipeline: adding a studio pipeline to the file would otherwise unblur every seller.

`jwt::decode` of cpp-jwt 1.4 parses before it verifies, asserts on bad input and compares signatures with `==`. We
use its signing and Base64, compare in constant time first, and parse only what a key holder wrote. Comparing the text also
gives each token one spelling, which a revocation by hash needs.

## Stops and revocations

They are directory entries, so they get its durability, its recovery from the nodes and its distribution. A stop blocks the
name and not the token in use: a cluster without credentials has no token, and a seller may hold several. Each incarnation
also gets a flag, so that `channel allow` does not uncover what the playout delay held. HLS first ended its playlists and answered 410
only 4 s later, so that players would not retry. That left the stopped content downloadable, so now every file that needs a token is 410 at once.
Public files keep one target duration: without it, a recorder never saw the end of the playlist, and lost the last segment.

The admin API asks the active coordinator about the token before each request. A cached list would be cheaper, but a
revoked token could then undo its own revocation.

## Node keys

A certificate's name is its role, and the link layer checks the peer's claimed role and its requests against that. For
etcd we first tried `--client-cert-allowed-hostname`. etcd 3.4.23 then fails the handshake of its own JSON gateway, so
etcd has a separate authority. Not solved: a node that offers its directory for a restore is believed.

## Keeping keys from stage programs

| Option | Verdict |
| --- | --- |
| Another user for the programs | The node would need the right to change users |
| systemd's `LoadCredential` | The whole unit can read the files |
| A mount namespace | Needs unprivileged user namespaces, which containers often deny |
| Landlock with a list of allowed directories | Breaks programs that keep models or interpreters elsewhere |
| Landlock that allows everything beside the hidden paths | Chosen. No privileges; it also denies `/proc/PID/mem` |

## Caches

- An edge cannot tell a CDN's token in a URL from a viewer's, so a CDN should use a header. For one that does not, playlists
  carry the token's claims with an HMAC over the broadcast, keyed by the token's signature. Any edge can rebuild the token
  from that, so expiry and revocation apply, and nothing is stored. Binding it to the client's address would break roaming
  viewers and proxies with several addresses. So only tokens of 0.1.0, whose guide put them in CDNs' URLs, are bound.
- nginx 1.22 did not cache with `X-Accel-Expires` after `Cache-Control: private`; it does if that header comes first.
- `max_fails=0` would stop a 503 from marking edges as failed, but also a timeout. A 503 is retried in a second upstream.
- We first put the cluster id into the incarnation's path segment. That broke clients that match the path with a native
  cursor, as the documents allow, so it is in the query.

## The leaks, tested on the release

`PYTHONPATH=tools/player_bench python3 tests/leaks/leak_test.py PROGRAM` has 16 cases. All fail on adf20e1:

| Leak | `test_...` | On adf20e1 |
| --- | --- | --- |
| A seller chooses the settings | `ordinary_token_chooses_no_settings` | `synthetic`, other languages and 50 Mbit/s are accepted |
| A reconnect keeps the old ones | `reconnect_cannot_keep_other_settings` | Other languages and another delay are accepted |
| Late video has no size limit | `late_video_obeys_the_size_limit` | 2160p24 reaches the mergers |
| Raw video stays on disk | `expired_raw_video_is_erased` | Still there after 60 s, with a retention of 5 s |
| Missed faces | `backlit_face_is_blurred` | The face keeps 96% of its detail |
| A stop does not hold | `stop_keeps_a_stream_off` | Segments get 200, and the key publishes again |
| No revocation | `revocation_ends_one_token` | The command does not exist; all three tokens keep working |
| Tokens in the log | `log_has_no_token` | The log has the token |
| RTMP starts before the check | `rtmp_checks_the_token_before_publish_start` | `Publish.Start` without a token |
| Unencrypted encoders | `public_ingest_requires_encryption` | The ingest runs |
| Stages read secrets | `stage_reads_no_key_and_no_log` | It reads the keys and a merger's files |
| Every node has every key | `node_keys_give_no_control` | An ingest's files reach the admin API, operator commands and both etcd ports |
| A stall fails the edges | `stalled_channel_is_no_edge_failure` | Status 503. `hls.playback.cdn` tests the nginx file itself |
| Playlists hold the CDN's token | `responses_keep_the_token_private` | They do, and responses are `public` |
| Reused immutable URLs | `recreated_cluster_reuses_no_immutable_url` | The URL has other bytes |
| Only the first address | `every_address_of_a_name_is_dialed` | Neither a viewer nor a merger reaches the second |

## The units under systemd

Nine instances of the installed unit ran under systemd 252 in a `systemd-nspawn` container, each with its own user and
credentials. An RTMPS stream went through conversion and the stages to a viewer, with no fallback during a restart
of its video processor. A killed coordinator was restarted after 1.2 s. Not run: several machines, several coordinators, a
boot, and `modprobe@tcp_bbr`. Two attempts failed first:

- The container's system call filter hid Landlock, so ingests and processors refused to start, as intended.
- With cgroup v1 in the container, the killed coordinator's unit stayed in `stop-sigkill`. With v2, Debian's default, it did not.

## Leaks and mismatches of 92903f1

| Problem | Rejected | Chosen |
| --- | --- | --- |
| nginx stores cache keys as text | No cache of `access` sends every request to an edge; half a signature in the key still passes the cache | A hash, which needs a module |
| A renewed key is readable by stages | Hiding the target's whole directory, which may be `/etc` | Resolve links for each program, and hide the target's siblings of the same extension |
| Tokens never expire | A default for a CDN's token, which would end all its traffic a day later | A day for viewers and operators; a CDN's token needs an explicit choice |
| SRT without `kid` | Trying each key: libsrt takes one passphrase, before it shows any key material | Use the first key, and log the failed handshake |
| Null claims | Ignoring a null `exp` too: JavaScript writes NaN as null | Ignore all others |
