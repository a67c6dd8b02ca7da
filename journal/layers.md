# Layers

The sources were 26 flat directories with includes in every direction. `scripts/check_layers.py` now enforces one order, without
exceptions. Four dependencies pointed upwards.

| Dependency | Chosen | Rejected |
| --- | --- | --- |
| The event loop used frames and `Error` | The codec, the frame and `Error` are `base/wire`; links, which know messages, are an adapter | Connections of plain bytes: `send` encodes straight into the output queue, and the simulator shares the framing |
| Replicas and leases used links and the directory | Their drivers belong to the merger | An interface for links, which would have one implementation |
| Replication used `LogStore` | The interface is in `channel`, and storage implements it | Storage below `channel`, which would allow I/O there |
| etcd used the coordinator's `MetadataStore` | The interface moved down | |

The two versions that a frame header carries therefore are in `base/wire`, not beside their messages.

## The benchmark

`tracksplit bench` executes `tracksplit-bench` with the same arguments, so the process id, signals and exit status are as before.
That took the server's code from 7.3 to 6.5 MB.

## Shared plumbing

- **Processes.** `spawn_process` uses `vfork`. With `posix_spawn` the parent would arm the child's kill-on-exit signal after the
  start, and a parent killed in between would leave an orphan. Boost.Process uses `fork`, which stalls a large load generator while it
  copies page tables. The translation stage, which is small and needs only pipes, does use it.
- **Callbacks.** `Lifetime` replaced four kinds of weak pointer. `FramedConnection` keeps a flag on the stack, because it runs
  for every read and a token costs two atomic operations.
- **Picture size.** Decoding a `ChannelRequest` turns the suffix `@WIDTHxHEIGHT` into a field. Parsing it in the ingest alone would
  miss the requests that 0.1.0 stored in etcd and in the logs.
