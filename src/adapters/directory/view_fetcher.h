#pragma once

#include "adapters/directory/cache_updater.h"
#include "adapters/links/link_pool.h"
#include "base/core/retry_policy.h"
#include "protocol/peer/watch_messages.h"

namespace tracksplit {

/// While a node has no session, asks one merger after another for a newer view. A merger also asks its
/// *sources*, which are those that share a channel or a route with it, whenever entries may have changed.
class ViewFetcher {
 public:
  struct Handlers {
    std::function<FetchDirectory()> make_request;
    /// Returns false if the answer is ignored.
    std::function<bool(std::optional<DirectoryUpdate> snapshot, std::vector<ChannelEntry> entries)> on_answer;
    /// An answer has shown that the node may have missed changes of its entries.
    std::function<void()> on_refresh;
    std::function<std::set<NodeId>()> list_sources;
  };

  ViewFetcher(Runtime& runtime, const DirectoryView& view, const CacheUpdater& cache, Hello hello,
              NodeId self, Handlers handlers);

  void start_fetching();
  /// Starts when a failover would have ended.
  void schedule_fetching();
  void stop_fetching();

 private:
  struct Fetch {
    Instant deadline;
    bool is_source = false;
    std::vector<ChannelEntry> entries;
  };

  /// Earlier requests continue until their deadlines.
  void ask_next_merger();
  void ask_sources();
  void dial_merger(NodeId merger, const std::string& address);
  void send_request(Link& link);
  void handle_frame(Link& link, const Frame& frame);
  void close_fetch(NodeId merger);

  Runtime& runtime_;
  const DirectoryView& view_;
  const CacheUpdater& cache_;
  const NodeId self_;
  Handlers handlers_;
  /// To the mergers of `fetches_`.
  LinkPool links_;
  std::map<NodeId, Fetch> fetches_;
  RetryPolicy policy_;
  uint64_t next_merger_index_;
  /// The sources that have been asked since the last refresh.
  std::set<NodeId> asked_sources_;
  /// The end of a session may have lost the latest updates.
  bool is_refresh_due_ = true;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
