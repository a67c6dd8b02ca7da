# Formats that can evolve

**Problem.** In 0.1.0 one version number covered clients and peers, a trailing byte closed a link, and an unknown log
record threw inside the leader. `Append` had already gained a field without a version change. Repair, reservations and
revocation all needed new fields in stored structs.

| Option | Data of 0.1.0 | Cost on the data path | Other cost |
| --- | --- | --- | --- |
| Protobuf for control messages and etcd values | Needs the old codec too, and a migration | None, but then the log and the data messages still cannot grow | Each of `ChannelConfig`, `ChannelEntry` and `NodeEntry` exists twice, with converters, because `ChannelConfig` is also in the log's descriptors and `ChannelRequest` in client protocol 1 |
| A size before every struct | Needs a second decoder. Entries are replicated as stored bytes, so a log would mix both | 4 bytes for each nested struct: 20 on an audio `Work` | The client protocol shares `Unit`, so it needs a second encoder as well |
| Optional fields at the end of a message | Valid as it is | None | A struct inside a list cannot grow, and those are the ones that had to |
| An extension after the outermost value, addressed by index | Valid as it is | None: a type without added fields compiles to the same code | About 100 lines of codec |

The first three were rejected on paper, not built. The last is protobuf's rule (tagged, sized, omitted at the default)
applied only to what was added after a release.

Unlike protobuf it does not preserve unknown fields through an older node. Unknown log records are preserved, because
an older replica re-encodes entries when it serves a catch-up, and a log must not lose an entry.

**Testing it.** A switch that makes the production binary emit dummy fields would test the switch. The upgrade check
instead rewrites a copy of the source tree and compiles it, so the two binaries really disagree about every struct.
