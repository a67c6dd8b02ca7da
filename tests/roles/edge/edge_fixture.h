#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "adapters/status/status_document.h"
#include "browser_client/browser_runtime.h"
#include "client/viewer.h"
#include "roles/edge/edge.h"
#include "roles/edge/scripted_merger.h"
#include "roles/edge/viewer_protocol.h"
#include "simulation/simulation.h"

namespace tracksplit {

/// One node's access to a directory view that the test edits and all nodes share.
class SharedDirectory final : public Directory {
 public:
  struct View {
    std::map<NodeId, NodeEntry> nodes;
    std::map<ChannelId, ChannelEntry> channels;
    std::set<ChannelId> removed_channels;
    std::set<AccessBlock> blocks;
    bool is_coordinator_reachable = true;
    std::vector<SharedDirectory*> directories;

    void notify_node_change(NodeId id) const {
      for (SharedDirectory* directory : directories) directory->handlers_.on_node_change(id);
    }
    void notify_channel_change(ChannelId id) const {
      for (SharedDirectory* directory : directories) directory->handlers_.on_channel_change(id);
    }
  };

  SharedDirectory(View& view, NodeId id) : view_(view), id_(id) {}
  ~SharedDirectory() override { std::erase(view_.directories, this); }

  void start(const NodeEntry& self, Handlers handlers) override {
    handlers_ = std::move(handlers);
    view_.nodes[id_] = self;
    view_.notify_node_change(id_);
    view_.directories.push_back(this);
  }
  NodeId get_self_id() const override { return id_; }
  const std::map<NodeId, NodeEntry>& get_nodes() const override { return view_.nodes; }
  const std::map<ChannelId, ChannelEntry>& get_channels() const override { return view_.channels; }
  const ChannelEntry* find_channel_by_name(const std::string& name) const override {
    const ChannelEntry* latest = nullptr;
    for (const auto& [id, channel] : view_.channels) latest = channel.name == name ? &channel : latest;
    return latest;
  }
  bool is_channel_removed(ChannelId channel) const override {
    return view_.removed_channels.contains(channel);
  }
  const std::set<AccessBlock>& get_blocks() const override { return view_.blocks; }
  bool is_coordinator_reachable() const override { return view_.is_coordinator_reachable; }
  void announce_drain() override {
    view_.nodes[id_].state = NodeState::draining;
    view_.notify_node_change(id_);
  }
  void open_channel(const ChannelRequest&, ChannelId, OpenHandler) override { ADD_FAILURE(); }
  void report_channel(const ChannelReport&) override { ADD_FAILURE(); }
  void withdraw_report(ChannelId) override { ADD_FAILURE(); }
  bool serve_cached_view(Link&, const Frame&) override { return false; }

 private:
  View& view_;
  NodeId id_;
  Handlers handlers_;
};

/// Takes the place of an edge's HTTP threads, which cannot run in a simulation.
class BrowserPort {
 public:
  BrowserPort(Runtime& host, const std::unique_ptr<Edge>& edge);
  std::string get_address() const { return listener_->get_address(); }

 private:
  std::deque<std::unique_ptr<Connection>> connections_;
  std::unique_ptr<Listener> listener_;
};

/// Edges, three scripted mergers and real viewers on a simulated network. Channels release 25 bundles a
/// second.
class EdgeFixture : public testing::Test {
 protected:
  static constexpr Duration bundle_interval = 40ms;
  static constexpr ChannelId first_channel{10};

  struct EdgeNode {
    SimulatedRuntime* host = nullptr;
    std::unique_ptr<SharedDirectory> directory;
    std::unique_ptr<Edge> edge;
    std::unique_ptr<BrowserPort> browser_port;
    /// For the fixture's protocol.
    std::string address;

    uint64_t get_metric(const std::string& path) const {
      return nlohmann::json::parse(format_status(edge->get_status())).at(nlohmann::json::json_pointer(path));
    }
    void crash() {
      host->crash();
      browser_port.reset();
      edge.reset();
      directory.reset();
    }
  };
  /// The Viewer itself rejects a bundle that does not follow its cursor, which shows in `interruptions`.
  struct Recording {
    std::unique_ptr<Viewer> viewer;
    std::vector<Cursor> accepted_cursors;
    std::string address;
    std::vector<Bundle> withheld_bundles;
    std::vector<Duration> arrival_times;
    std::vector<ErrorCode> interruptions;
    bool is_finished = false;
    std::optional<ErrorCode> final_error;

    BundleIndex get_next_bundle() const { return viewer->get_cursor()->next_bundle; }
    Duration get_longest_gap() const;
  };

  explicit EdgeFixture(ViewerProtocol viewer_protocol = ViewerProtocol::native);

  ScriptedChannel& add_channel(ChannelId id, const std::string& name = "news");
  /// With HostOptions::cpu_costs, the edge measures its capacity.
  EdgeNode& add_edge(EdgeOptions options = {}, const HostOptions& host_options = {});
  /// Empty fields default to channel "news", language "es" and all edges in order.
  Recording& add_viewer(ViewerOptions options = {});
  void elect_leader(ScriptedChannel& channel, size_t merger_index);
  size_t count_merger_subscriptions() const;
  /// The viewer has all but the bundles in flight.
  void expect_live(const Recording& recording, size_t output_index = 0);

  const ViewerProtocol protocol;
  Simulation simulation{7};
  SharedDirectory::View view;
  std::map<ChannelId, ScriptedChannel> channels;
  std::vector<SimulatedRuntime*> merger_hosts;
  std::vector<std::unique_ptr<ScriptedMerger>> mergers;
  std::deque<EdgeNode> edges;
  SimulatedRuntime& viewer_host = simulation.add_host("viewers");
  BrowserRuntime browser_runtime{viewer_host};
  std::deque<Recording> recordings;
  PeriodicTimer release_timer;
};

/// For tests that run once for each protocol.
class ProtocolFixture : public testing::WithParamInterface<ViewerProtocol>, public EdgeFixture {
 public:
  static auto list_protocols() { return testing::Values(ViewerProtocol::native, ViewerProtocol::browser); }
  static std::string get_name(const testing::TestParamInfo<ViewerProtocol>& info) {
    return info.param == ViewerProtocol::native ? "native" : "browser";
  }

 protected:
  ProtocolFixture() : EdgeFixture(GetParam()) {}
};

}  // namespace tracksplit
