# Shows and pipelines as records of the operator's intent

**Problem.** An operator's settings lived in the entry of an incarnation. They held capacity, expired after 60 s, went to every node, and caused 22 of 356 bugs.
A model that tried the product as a shopping network could not set a logo before a show, lost it at each encoder restart, and restarted 18 nodes for a new pipeline.

**Now** a show or a pipeline is one record in etcd, with a hybrid timestamp, a signature and tombstones. No node receives it.

| Question | Options | Choice |
| --- | --- | --- |
| How does an ingest authorize a publisher without the show? | Fetch the show first, which adds a round trip and a failure mode to each start. Or let the coordinator override the request | The latter. `ChannelConfig::show_version` tells the ingest that the broadcast's settings bind everyone, so reconnects need no coordinator. The cost: an ingest refuses a stream name that repeats the show's languages, if the token lacks them |
| Reuse `operator_settings` for that? | It needed no new field | No. Later broadcasts inherit it, and it keeps an expired entry in every node's view, so a deleted show would have lived on |
| Store a live change first, or try it first? | Storing first is simpler, but an encoder restart in between starts with parameters that the stage then rejects, which is a black picture | Try first. The broadcast is marked as unsettled meanwhile, so the next coordinator reverts a change that was never stored |
| The stored encoding | The binary codec drops unknown fields | JSON for shows, and the operator's TOML for pipelines |
| Who may issue tokens? | Giving every coordinator `token.key` | A test states that no role's keys issue another's tokens. So it is opt-in, with keys that can be revoked alone |
| Admin calls | Each call searched for the active coordinator and made two TLS handshakes, twice | A pool of connections with one request each. Multiplexing one link would have needed a serial in every reply |

**A wrong guess** was that checking the shape of `blur` and `glossary` was enough. The first real run stored a well-formed `blur` that the stage of that day did not know, and the next broadcast would have been black.
A processor now starts the changed stage once. Equal parameters pass without a second start for 60 s.

**A bug that a test found in the design:** a failover between the live change and its record left `blur` off while the show said `all`, because both still had the same version. Hence the unsettled mark.

[The manual](../docs/integrating/shows.md#times) has the times. Mergers [keep copies](metadata-copies.md) of the records.
