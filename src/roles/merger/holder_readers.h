#pragma once

#include <list>

#include "protocol/peer/holder_messages.h"
#include "roles/merger/output_streams.h"
#include "roles/merger/replica_context.h"

namespace tracksplit {

/// Serves the committed bundles of the logs that this merger holds but does not lead. See ReadHolder.
class HolderReaders {
 public:
  /// `find_log` returns the current replica of a channel, or null.
  HolderReaders(ReplicaContext& context, std::function<const ReplicaLog*(ChannelId)> find_log);

  void open(Link& link, const ReadHolder& request);
  /// Without `stream`, it closes all streams of `link`.
  void close(const Link& link, const std::optional<StreamKey>& stream);
  /// Call it periodically.
  void send_bundles();

 private:
  struct Source {
    LogSummary log;
    /// The store still has these entries under the log's id.
    std::function<bool()> is_stored;
  };

  struct Reader {
    Reader(ReplicaContext& context, Source source, const ChannelSnapshot& snapshot,
           std::function<void()> request_flush);

    StoredLog log;
    std::function<bool()> is_stored;
    DeferredFrames deferred_frames;
    OutputStreams outputs;
    Link* link = nullptr;
    StreamKey stream;
  };

  std::optional<Source> choose_source(const ReadHolder& request) const;

  ReplicaContext& context_;
  std::function<const ReplicaLog*(ChannelId)> find_log_;
  std::unique_ptr<Timer> flush_timer_;
  std::list<Reader> readers_;
};

}  // namespace tracksplit
