#pragma once

#include "adapters/directory/directory_client.h"
#include "adapters/links/link_pool.h"

namespace tracksplit {

/// A node with the product's DirectoryClient and no media. It sends the reports that its role would send. A
/// merger leads the channels whose first running replica it is, and completes every change at once.
class LoadNode {
 public:
  struct Handlers {
    /// An ingest's publisher has been admitted, or has been refused and retries.
    std::function<void()> on_start;
    std::function<void(const Error&)> on_refusal;
    /// An edge has received the stop of this channel or the revocation of this id.
    std::function<void(const std::string& name)> on_block;
  };

  LoadNode(Runtime& runtime, NodeEntry self, const std::vector<std::string>& coordinator_addresses,
           Handlers handlers);

  /// Ingests: requests the channel until it is admitted.
  void start_channel(const std::string& name);
  /// Edges, and ingests to which a publisher has moved.
  void watch_channel(const std::string& name);
  bool has_responsive_coordinator() const { return directory_.is_coordinator_responsive(); }

 private:
  void follow_channel(ChannelId id);
  void handle_node_change(NodeId id);
  void handle_block_change();
  NodeLoad get_load() const;
  ReportActivity measure_activity() const;

  Runtime& runtime_;
  const Role role_;
  Handlers handlers_;
  DirectoryClient directory_;
  LinkPool links_;
  std::vector<NameWatch> watches_;
  /// Those that this merger leads, or that this ingest receives.
  std::set<ChannelId> channels_;
  std::set<AccessBlock> known_blocks_;
  std::vector<std::string> refused_names_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace tracksplit
