#pragma once

// Real coordinators and directory clients in the simulator, around nodes that only follow the directory.

#include <gtest/gtest.h>

#include <list>
#include <nlohmann/json.hpp>

#include "adapters/directory/directory_client.h"
#include "adapters/links/link_pool.h"
#include "roles/coordinator/coordinator.h"
#include "simulation/memory_store.h"
#include "simulation/simulation.h"

namespace tracksplit {

ChannelRequest make_request(const std::string& name);

/// As a merger, it leads the channels whose first running replica it is, and reports them as started and
/// settled.
struct TestNode {
  SimulatedRuntime& host;
  NodeEntry entry;
  Bytes cache;
  std::string copies;
  NodeLoad load;
  /// The addresses to which the coordinator has sent publishers of this ingest.
  std::map<ChannelId, std::string> moved_publishers;
  std::unique_ptr<LinkPool> links;
  /// Null while the node is stopped.
  std::unique_ptr<DirectoryClient> directory;
  /// For the next activity report.
  std::vector<TrackMove> moves;
  std::vector<PublisherRefusal> refusals;
  /// Logs without a copy of their entries.
  std::vector<ChannelId> replica_ids;
  bool watches_all_names = true;
  std::vector<NameWatch> watches;
};

struct TestCoordinator {
  SimulatedRuntime& host;
  std::unique_ptr<MemoryStore> store;
  std::unique_ptr<Coordinator> coordinator;
};

/// Whether a start that times out is requested again and again, as a publisher does. That hides a lost
/// request, so enable it only for a start that the coordinator paces or postpones.
enum class StartRetry : uint8_t { disabled, enabled };

class ControlPlaneTest : public testing::Test {
 protected:
  using OpenResult = std::variant<ChannelId, Error>;

  /// Starts three coordinators, one ingest, the mergers in three zones, and two processors of 64 cores per
  /// pool.
  void start_cluster(int merger_count, bool has_processors = true);
  void start_coordinator(TestCoordinator& node);
  static void kill_coordinator(TestCoordinator& node);
  /// Applies a change of `policy_`.
  void restart_coordinators();
  TestCoordinator& get_leader();
  AdminOutcome execute_request(const AdminRequest& request);

  /// Fills in the id, name and address of `entry`, and starts the node.
  TestNode& add_node(NodeEntry entry);
  TestNode& add_merger(int zone_index);
  void add_processors(Role role, int count, uint64_t core_count, uint32_t max_track_count = 0);
  void start_node(TestNode& node);
  void kill_node(TestNode& node);
  TestNode& get_node(NodeId id);
  /// Runs until the ingest's view shows every running node as up.
  void wait_for_nodes();

  /// All ingests and edges watch `name` from now on. The fixture calls it for each channel that it opens.
  void watch_name(const std::string& name);
  OpenResult open_channel(const ChannelRequest& request, ChannelId awaited_incarnation = ChannelId::none);
  /// Reports a stall of `channels` from now on, as an ingest does, until each has a further generation.
  /// Returns how long that took, or nothing after `timeout`.
  std::optional<Duration> report_stall(const std::vector<ChannelId>& channels, Duration timeout = 3s);
  /// Pauses two mergers of `id` until a takeover has replaced them, and returns the entry then.
  ChannelEntry take_over_channel(ChannelId id);
  ChannelId start_channel(const std::string& name, StartRetry retry = StartRetry::disabled);
  /// Opens `count` channels at once, and returns the errors. Without `retry`, each is requested at most
  /// twice.
  std::vector<Error> open_channels(int count, StartRetry retry = StartRetry::disabled);
  nlohmann::json get_status(const std::string& channel_selector = "");

  const Directory& get_view() const { return *ingest_->directory; }
  ChannelEntry get_entry(ChannelId id) const { return get_view().get_channels().at(id); }
  /// Of the latest incarnation.
  ChannelId get_id(const std::string& name) const { return get_view().find_channel_by_name(name)->id; }
  size_t count_replicas(const TestNode& merger) const;
  size_t count_leaders(const TestNode& merger) const;
  /// Repeats the reports of all mergers, after a change of the fields below.
  void refresh_reports();

  Simulation simulation_;
  ClusterPolicy policy_;
  /// Applies from the next election on. Without it, coordinators sign nothing.
  std::optional<std::string> signing_key_ = "key";
  uint64_t cluster_id_ = 1;
  /// Of the coordinators' clocks, at the start of the simulation.
  Duration unix_time_ = 1'800'000'000s;
  MemoryStoreState store_state_;
  Duration store_latency_ = 1ms;
  std::list<TestCoordinator> coordinators_;
  std::vector<std::string> coordinator_addresses_;
  std::list<TestNode> nodes_;
  std::vector<TestNode*> mergers_;
  TestNode* ingest_ = nullptr;
  TestNode* edge_ = nullptr;
  bool new_nodes_watch_all_names_ = true;
  /// Changes a report before it is sent.
  std::function<void(ChannelReport&)> edit_report_;
  /// How processors answer a check, if they do.
  std::function<std::optional<CheckStageReply>(const CheckStage&)> check_stage_ =
      [](const CheckStage& check) { return CheckStageReply{check.serial}; };
  /// What the leader of each channel reports.
  OutputActivity output_activity_{.input_age = 0us, .output_age = 0us};
  /// What each edge reports.
  std::vector<EndedAudience> ended_audiences_;
  /// The webhook's receiver, which returns the cause of a failure; may be null.
  std::function<std::string(const EventPage&)> receive_events_;

 private:
  void follow_channel(TestNode& merger, ChannelId id);
  ReportActivity measure_activity(TestNode& node) const;

  std::map<ChannelId, std::pair<Term, NodeId>> leaders_;
  std::set<std::string> watched_names_;
  int opened_count_ = 0;
  SimulatedRuntime* operator_host_ = nullptr;
};

}  // namespace tracksplit
