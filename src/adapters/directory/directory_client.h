#pragma once

#include <memory>

#include "adapters/directory/directory.h"
#include "base/net/runtime.h"
#include "protocol/peer/stage_check_messages.h"

namespace tracksplit {

struct FindRecording;
struct ReportExports;
struct ReportFrameTimes;

struct DirectoryClientOptions {
  /// The identity of this node's data directory.
  NodeId self_id = NodeId::none;
  /// "host:port" of each coordinator's peer port.
  std::vector<std::string> coordinator_addresses;
  /// The last value that an earlier process on this data directory passed to `store_cache`, or empty.
  Bytes cache;
  /// Must replace the stored cache atomically. It is called when the node joins a cluster, when the mergers
  /// or their addresses change, and at most once a second for the operator's changes.
  std::function<void(const Bytes&)> store_cache;
  /// Mergers: the concatenation of what an earlier process has passed to `store_copies`, or a prefix of it.
  Bytes copies;
  /// Mergers: appends `content` to the stored copies, or atomically replaces them. It need not wait.
  std::function<void(const Bytes& content, bool is_replacement)> store_copies;
  /// An operator has asked this node to drain.
  std::function<void()> on_drain_request;
  /// This node was declared lost, which is final. It may be called more than once.
  std::function<void()> on_lost;
  /// See NodeEntry.
  std::vector<std::string> base_urls;
  /// Processors: must call its second argument once. Null accepts every stage.
  std::function<void(const CheckStage&, std::function<void(const CheckStageReply&)>)> check_stage;
  /// For NodeLoad::stolen_share; may be null.
  std::function<float()> measure_stolen_share;
};

/// Follows the directory of the active coordinator: one snapshot, then deltas. While no coordinator is
/// reachable it fetches newer views from mergers. It takes whatever a coordinator sends after it has
/// accepted the registration, but no view of another cluster from a merger.
///
/// A processor's view holds only its own entry and the lost mergers. Links to mergers identify themselves
/// with a random id and Role::coordinator, so that they are never mistaken for the node's data links.
class DirectoryClient final : public Directory {
 public:
  /// Throws std::runtime_error if `options.cache` is damaged or has an unknown format version.
  DirectoryClient(Runtime& runtime, DirectoryClientOptions options);
  ~DirectoryClient() override;

  void start(const NodeEntry& self, Handlers handlers) override;
  NodeId get_self_id() const override;
  const std::map<NodeId, NodeEntry>& get_nodes() const override;
  const std::map<ChannelId, ChannelEntry>& get_channels() const override;
  const ChannelEntry* find_channel_by_name(const std::string& name) const override;
  NameWatch watch_name(const std::string& name, const std::function<void()>& on_lookup_end) const override;
  bool is_name_known(const std::string& name) const override;
  bool is_incarnation_removed(const std::string& name, ChannelId channel) const override;
  bool is_channel_removed(ChannelId channel) const override;
  const std::set<AccessBlock>& get_blocks() const override;
  uint64_t get_cluster_id() const override;
  uint16_t get_cluster_version() const override;
  bool is_coordinator_reachable() const override;
  bool is_coordinator_responsive() const override;
  bool probe_coordinator() const override;
  void open_channel(const ChannelRequest& request, ChannelId awaited_incarnation,
                    OpenHandler on_open) override;
  void raise_reservation(ChannelId channel, const ChannelRequest& request, OpenHandler on_raise) override;
  void report_channel(const ChannelReport& report) override;
  void withdraw_report(ChannelId channel) override;
  void request_takeover(const RequestTakeover& request) override;
  void announce_drain() override;
  bool serve_cached_view(Link& link, const Frame& frame) override;

  /// Tells the coordinator that the exit which follows is no failure.
  void announce_drain_end();
  /// The entry that was passed to start().
  const NodeEntry& get_self() const;
  /// Edges: `on_frame` receives the coordinator's messages of export_messages.h.
  void set_export_handler(std::function<void(const Frame&)> on_frame);
  /// Does nothing while no coordinator is reachable.
  void send_export_message(const ReportExports& message);
  void send_export_message(const FindRecording& message);
  void send_frame_times(const ReportFrameTimes& message);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
