#pragma once

// Real ingests among fake mergers and a fake directory, on the simulator.

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "protocol/peer/replay_messages.h"
#include "protocol/peer/takeover_messages.h"
#include "roles/ingest/ingest.h"
#include "simulation/simulation.h"

namespace tracksplit {

/// The committed state of one incarnation, shared by all fake mergers.
struct FakeLog {
  uint64_t session_id = 0;
  uint32_t attempt = 0;
  PublishProgress progress;
  std::vector<Unit> units;
  /// What a replay has returned, by source and sequence.
  std::map<std::pair<Source, uint64_t>, StampedUnit> replayed_units;
};

struct FakeClusterState {
  std::map<NodeId, NodeEntry> nodes;
  std::map<ChannelId, ChannelEntry> channels;
  std::set<AccessBlock> blocks;
  std::map<ChannelId, FakeLog> logs;
  bool is_coordinator_reachable = true;
  bool can_place_channel = true;
  std::optional<Error> admission_refusal;
  /// The replicas of new channels.
  std::vector<NodeId> placement;
  Term term{1};
  NodeId leader = NodeId::none;
  bool has_quorum = true;
  std::vector<RequestTakeover> takeover_requests;
  std::vector<IngestSealed> seals;
  /// The leader logs units without acknowledging them.
  bool is_withholding_acks = false;
  /// The leader has committed nothing in its term, so it does not answer OpenInput either.
  bool is_leader_uncommitted = false;
  /// For each ReplayRequest.
  std::optional<PayloadDeferralRecord> deferral;
  size_t payload_reply_count = 0;
};

class FakeDirectory final : public Directory {
 public:
  FakeDirectory(Runtime& runtime, FakeClusterState& state, NodeId self)
      : runtime_(runtime), state_(state), self_(self) {}

  void start(const NodeEntry& self, Handlers handlers) override {
    state_.nodes[self.id] = self;
    handlers_ = std::move(handlers);
  }
  void announce_change(ChannelId channel) const { handlers_.on_channel_change(channel); }
  void request_takeover(const RequestTakeover& request) override {
    if (state_.is_coordinator_reachable) state_.takeover_requests.push_back(request);
  }
  NodeId get_self_id() const override { return self_; }
  const std::map<NodeId, NodeEntry>& get_nodes() const override { return state_.nodes; }
  const std::map<ChannelId, ChannelEntry>& get_channels() const override { return state_.channels; }
  const ChannelEntry* find_channel_by_name(const std::string& name) const override;
  bool is_channel_removed(ChannelId) const override { return false; }
  const std::set<AccessBlock>& get_blocks() const override { return state_.blocks; }
  bool is_coordinator_reachable() const override { return state_.is_coordinator_reachable; }
  void open_channel(const ChannelRequest& request, ChannelId awaited_incarnation,
                    OpenHandler on_open) override;
  void report_channel(const ChannelReport&) override {}
  void withdraw_report(ChannelId) override {}
  void announce_drain() override { state_.nodes[self_].state = NodeState::draining; }
  bool serve_cached_view(Link&, const Frame&) override { return false; }

 private:
  Runtime& runtime_;
  FakeClusterState& state_;
  NodeId self_;
  Handlers handlers_;
};

class FakeMerger {
 public:
  FakeMerger(SimulatedRuntime& host, FakeClusterState& state, NodeId id);
  void announce_leadership();
  /// From now on, acknowledgements wait for process_units unless `lag` is empty.
  void announce_lag(const MergerLag& lag);
  /// The same for a leader that waits for its followers.
  void queue_acknowledgements() { is_lagging_ = true; }
  size_t count_queued_units() const { return queue_.size(); }
  /// Acknowledges the next `unit_count` units in the queue of a lagging merger.
  void process_units(size_t unit_count);
  /// Asks the ingests for the first deferred payloads.
  void request_payloads();

 private:
  bool is_leading() const { return state_.leader == id_ && state_.has_quorum; }
  void handle_message(Link& link, const WatchLeader& message);
  void handle_message(Link& link, const OpenInput& message);
  void handle_message(Link& link, const InputUnit& message);
  void handle_message(Link& link, const SuspendInput& message);
  void handle_message(Link& /*link*/, const IngestSealed& message) { state_.seals.push_back(message); }
  void handle_message(Link& link, const ReplayOffer& message);
  void handle_message(Link& link, const ReplayUnit& message);
  void handle_message(Link& link, const ReplayEnd& message);
  void handle_message(Link& /*link*/, const PayloadReply& /*message*/) { ++state_.payload_reply_count; }
  void handle_message(Link& link, const EndInput& message);
  bool is_replaying(const Link& link, const StreamKey& stream) const;
  void acknowledge_input(Link& link, const InputProgress& progress);
  FakeLog* find_log(Link& link, const StreamKey& stream);

  FakeClusterState& state_;
  NodeId id_;
  LinkPool links_;
  bool is_lagging_ = false;
  /// The latest offer of each link that the log lacks units of. A publisher that hedges has two.
  std::map<LinkId, ReplayOffer> offers_;
  /// While lagging: the acknowledgement of each unit.
  std::deque<std::pair<LinkId, InputProgress>> queue_;
  std::vector<std::pair<LinkId, ChannelId>> watches_;
  std::map<std::pair<LinkId, uint64_t>, PublisherSession> sessions_;
  std::set<std::pair<LinkId, uint64_t>> refused_streams_;
};

class FakeClusterTest : public testing::Test {
 protected:
  static constexpr size_t merger_count = 3;
  static constexpr size_t ingest_count = 2;
  static constexpr uint32_t max_connection_count = 8;

  FakeClusterTest();

  static NodeId get_merger_id(size_t index) { return NodeId{index + 1}; }
  static ChannelRequest make_request(std::string name = "news");
  /// A valid unit with its checksum, on a timeline of 20 ms per unit.
  static Unit make_unit(Source source, uint64_t sequence, size_t size = 100);
  void elect_merger(size_t index);
  void crash_merger(size_t index);
  void crash_ingest(size_t index);

  Simulation simulation;
  FakeClusterState state;
  SimulatedRuntime& client_host = simulation.add_host("client");
  std::vector<SimulatedRuntime*> merger_hosts;
  std::vector<SimulatedRuntime*> ingest_hosts;
  std::vector<std::unique_ptr<FakeMerger>> mergers;
  std::deque<FakeDirectory> directories;
  std::vector<std::unique_ptr<Ingest>> ingests;
  std::vector<std::string> addresses;
};

}  // namespace tracksplit
