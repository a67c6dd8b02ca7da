#pragma once

#include "adapters/directory/directory.h"
#include "base/core/check.h"

namespace tracksplit {

inline constexpr NodeId processor_id{1};

/// A directory that holds only the node itself, as a processor's does.
class SelfDirectory final : public Directory {
 public:
  void start(const NodeEntry& self, Handlers handlers) override {
    nodes_[self.id] = self;
    get_load = std::move(handlers.get_load);
  }
  NodeId get_self_id() const override { return processor_id; }
  const std::map<NodeId, NodeEntry>& get_nodes() const override { return nodes_; }
  const std::map<ChannelId, ChannelEntry>& get_channels() const override { return channels_; }
  const ChannelEntry* find_channel_by_name(const std::string&) const override { return nullptr; }
  bool is_channel_removed(ChannelId) const override { return false; }
  void open_channel(const ChannelRequest&, ChannelId, OpenHandler) override { TRACKSPLIT_CHECK(false); }
  void report_channel(const ChannelReport&) override { TRACKSPLIT_CHECK(false); }
  void withdraw_report(ChannelId) override { TRACKSPLIT_CHECK(false); }
  void announce_drain() override { nodes_.at(processor_id).state = NodeState::draining; }
  bool serve_cached_view(Link&, const Frame&) override { return false; }

  std::function<NodeLoad()> get_load;

 private:
  std::map<NodeId, NodeEntry> nodes_;
  std::map<ChannelId, ChannelEntry> channels_;
};

}  // namespace tracksplit
