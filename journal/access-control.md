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
also gets a flag, so that `channel allow` does not uncover what the playout delay held. HLS ends its playlists before it
answers 410, because players retry after an error.

## Keeping keys from stage programs

| Option | Verdict |
| --- | --- |
| Another user for the programs | The node would need the right to change users |
| systemd's `LoadCredential` | The whole unit can read the files |
| A mount namespace | Needs unprivileged user namespaces, which containers often deny |
| Landlock with a list of allowed directories | Breaks programs that keep models or interpreters elsewhere |
| Landlock that allows everything beside the hidden paths | Chosen. No privileges; it also denies `/proc/PID/mem` |

## Caches

- A token in the URL must be passed on by playlists, and an edge cannot tell a CDN's from a viewer's. So a CDN uses a header.
- nginx 1.22 did not cache with `X-Accel-Expires` after `Cache-Control: private`; it does if that header comes first.
- `max_fails=0` would stop a 503 from marking edges as failed, but also a timeout. A 503 is retried in a second upstream.
- We first put the cluster id into the incarnation's path segment. That broke clients that match the path with a native
  cursor, as the documents allow, so it is in the query.
