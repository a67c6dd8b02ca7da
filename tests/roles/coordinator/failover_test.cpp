#include "adapters/directory/routes.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class FailoverTest : public ControlPlaneTest {
 protected:
  void SetUp() override {
    start_cluster(4);
    ASSERT_TRUE(open_channels(10).empty());
    simulation_.run_for(4s);
    channels_ = get_view().get_channels();
  }

  /// Fails if any view shows a node as down, or loses one of the initial channels, during `duration`.
  void expect_unchanged_views(Duration duration) {
    for (Duration time{}; time < duration; time += 20ms) {
      simulation_.run_for(20ms);
      for (const auto& [id, node] : get_view().get_nodes()) ASSERT_EQ(node.state, NodeState::up) << node.name;
      for (const auto& [id, channel] : channels_) {
        ASSERT_EQ(get_entry(id), channel);
        for (const TestNode* merger : mergers_) ASSERT_FALSE(merger->directory->is_channel_removed(id));
      }
    }
  }

  void restart_coordinators(const MemoryStoreState& store_state) {
    for (TestCoordinator& node : coordinators_) kill_coordinator(node);
    store_state_ = store_state;
    for (TestCoordinator& node : coordinators_) start_coordinator(node);
  }

  std::map<ChannelId, ChannelEntry> channels_;
};

TEST_F(FailoverTest, StandbyTakesOverAndKeepsTheReservations) {
  kill_coordinator(get_leader());
  const Duration start_time = simulation_.get_time();
  EXPECT_GT(start_channel("next"), channels_.rbegin()->first);
  EXPECT_LT(simulation_.get_time() - start_time, 2s);
  EXPECT_EQ(get_status()["pools"]["video"]["reserved_track_count"], 11);
  expect_unchanged_views(10s);
}

TEST_F(FailoverTest, ChannelThatLosesTwoMergersWithTheCoordinatorContinuesSoon) {
  const ChannelEntry channel = channels_.begin()->second;
  for (const size_t index : {0, 1}) get_node(channel.replicas[index]).host.pause();
  get_leader().host.pause();
  EXPECT_LT(report_stall({channel.id}).value(), 1500ms);
  EXPECT_EQ(get_entry(channel.id).replicas.front(), channel.replicas[2]);
}

TEST_F(FailoverTest, NodesReceiveOnlyWhatChangedAfterAFailover) {
  TestNode& late_merger =
      get_node(RouteTable(get_view().get_nodes()).get_holders(get_route_bucket("next")).front());
  const auto sent_channels = std::make_shared<std::set<ChannelId>>();
  simulation_.get_network().add_frame_observer(
      [=](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
        if (frame.type == ChannelConfigNotice::type)
          sent_channels->insert(decode<ChannelConfigNotice>(frame.body).channel);
        if (frame.type != DirectoryUpdate::type) return;
        for (const ChannelEntry& channel : decode<DirectoryUpdate>(frame.body).channels)
          sent_channels->insert(channel.id);
      });
  kill_coordinator(get_leader());
  for (TestCoordinator& node : coordinators_)
    simulation_.get_network().partition(node.host, late_merger.host);
  for (TestNode* node : mergers_) simulation_.get_network().partition(node->host, late_merger.host);
  const ChannelId next = start_channel("next");
  ASSERT_EQ(late_merger.directory->find_channel(next), nullptr);
  simulation_.get_network().heal_partitions();
  simulation_.run_for(2s);
  EXPECT_NE(late_merger.directory->find_channel(next), nullptr);
  EXPECT_EQ(*sent_channels, std::set{next});
}

class ConnectionCountTest : public FailoverTest {
 protected:
  void SetUp() override {
    FailoverTest::SetUp();
    for (int index = 0; index < 200; ++index) add_node({.role = Role::edge});
    wait_for_nodes();
    simulation_.get_network().add_frame_observer(
        [counts = counts_](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
          if (frame.type == Hello::type) ++counts->hello_count;
          if (frame.type == DirectoryUpdate::type && !decode<DirectoryUpdate>(frame.body).channels.empty())
            ++counts->channel_update_count;
        });
  }

  void expect_sessions_without_handshakes() {
    for (const TestNode& node : nodes_) EXPECT_TRUE(node.directory->is_coordinator_reachable());
    EXPECT_EQ(counts_->hello_count, 0);
    EXPECT_EQ(counts_->channel_update_count, 0);
  }

  struct Counts {
    int hello_count = 0;
    int channel_update_count = 0;
  };
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

TEST_F(ConnectionCountTest, FailoverCostsNoHandshakeAndNoSnapshot) {
  TestCoordinator& old_leader = get_leader();
  old_leader.host.pause();
  expect_unchanged_views(1200ms);
  expect_sessions_without_handshakes();
  old_leader.host.resume();
  expect_unchanged_views(5s);
  expect_sessions_without_handshakes();
}

TEST_F(ConnectionCountTest, PauseOfAllCoordinatorsCostsNoHandshakeAndNoSnapshot) {
  for (TestCoordinator& node : coordinators_) node.host.pause();
  simulation_.run_for(1500ms);
  for (TestCoordinator& node : coordinators_) node.host.resume();
  expect_unchanged_views(5s);
  expect_sessions_without_handshakes();
}

TEST_F(FailoverTest, SilentNodeRegistersAgainOnItsLink) {
  edge_->host.pause();
  simulation_.run_for(3s);
  EXPECT_EQ(get_view().find_node(edge_->entry.id)->state, NodeState::down);
  const ChannelId id = start_channel("next");
  edge_->host.resume();
  simulation_.run_for(100ms);
  EXPECT_EQ(get_view().find_node(edge_->entry.id)->state, NodeState::up);
  EXPECT_EQ(edge_->directory->get_channels().at(id).state, ChannelState::live);
}

TEST_F(FailoverTest, NodeThatListsOnlyAStandbyFindsTheLeader) {
  const auto standby = std::ranges::find_if(
      coordinators_, [](const TestCoordinator& node) { return !node.coordinator->is_leader(); });
  coordinator_addresses_ = {standby->coordinator->get_address()};
  const TestNode& edge = add_node({.role = Role::edge});
  simulation_.run_for(200ms);
  EXPECT_TRUE(edge.directory->is_coordinator_reachable());
  kill_coordinator(get_leader());
  simulation_.run_for(1500ms);
  EXPECT_TRUE(edge.directory->is_coordinator_reachable());
}

TEST_F(FailoverTest, NewLeaderDeclaresNoNodeDownWhileNodesKeepArriving) {
  std::vector<TestNode*> edges;
  edges.reserve(12);
  for (int index = 0; index < 12; ++index) edges.push_back(&add_node({.role = Role::edge}));
  wait_for_nodes();
  get_leader().host.pause();
  for (TestNode* edge : edges) edge->host.pause();
  for (TestNode* edge : edges) {
    expect_unchanged_views(600ms);
    edge->host.resume();
  }
  expect_unchanged_views(3s);
}

TEST_F(FailoverTest, CredentialCheckDoesNotWaitForTheNextRenewal) {
  const Duration start_time = simulation_.get_time();
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(execute_request({AdminAction::check_credential, "token"}), AdminOutcome::ok);
  EXPECT_LT(simulation_.get_time() - start_time, 300ms);
}

TEST_F(FailoverTest, DeposedLeaderClosesTheLinkOfAPendingAdminRequest) {
  TestCoordinator& old_leader = get_leader();
  // The fixture's mergers never report the result of a parameter change.
  const AdminRequest request{
      .action = AdminAction::set_parameters, .name = "channel-0", .stage = "video", .parameters = "{}"};
  bool is_closed = false;
  LinkPool links(simulation_.add_host("operator"), Hello{NodeId{99}, Role::coordinator},
                 {.on_up =
                      [&, is_sent = false](Link& link) mutable {
                        if (!std::exchange(is_sent, true)) link.send(request);
                      },
                  .on_down = [&](Link&, LinkLoss loss) { is_closed |= loss == LinkLoss::closed; }},
                 control_timing);
  links.dial_peer(NodeId::none, get_status()["leader_address"]);
  simulation_.run_for(200ms);
  old_leader.host.pause();
  start_channel("next");
  old_leader.host.resume();
  EXPECT_FALSE(is_closed);
  EXPECT_TRUE(simulation_.run_until([&] { return is_closed; }, 1s));
}

TEST_F(FailoverTest, PausedLeaderIsFenced) {
  TestCoordinator& old_leader = get_leader();
  old_leader.host.pause();
  // The request waits in the paused leader's socket, and is sent again to its successor.
  const ChannelId id = start_channel("next");
  old_leader.host.resume();
  expect_unchanged_views(10s);
  EXPECT_FALSE(old_leader.coordinator->is_leader());
  EXPECT_EQ(get_view().find_channel_by_name("next")->id, id);
  EXPECT_EQ(get_view().get_channels().size(), 11);
}

TEST_F(FailoverTest, IsolatedLeaderDeclaresNoNodeDown) {
  TestCoordinator& old_leader = get_leader();
  simulation_.get_network().isolate_host(old_leader.host);
  old_leader.store->set_reachable(false);
  expect_unchanged_views(8s);
  simulation_.get_network().heal_partitions();
  old_leader.store->set_reachable(true);
  expect_unchanged_views(5s);
  EXPECT_NE(&get_leader(), &old_leader);
}

TEST_F(FailoverTest, NothingIsPublishedWhileTheStoreIsUnavailable) {
  store_state_.is_available = false;
  EXPECT_EQ(std::get<Error>(open_channel(make_request("next"))).code, ErrorCode::unavailable);
  for (const TestNode* merger : mergers_) {
    for (const auto& [id, entry] : merger->directory->get_channels())
      EXPECT_EQ(entry.revision, channels_.at(id).revision);
  }
  store_state_.is_available = true;
  expect_unchanged_views(5s);
  start_channel("next");
}

TEST_F(FailoverTest, CommitWhoseReplyIsLostIsAppliedOnce) {
  TestCoordinator& leader = get_leader();
  const size_t entry_count = store_state_.entries.size();
  std::optional<OpenResult> result;
  ingest_->directory->open_channel(make_request("next"), {},
                                   [&](const OpenResult& value) { result = value; });
  ASSERT_TRUE(simulation_.run_until([&] { return store_state_.entries.size() > entry_count; }, 1s));
  leader.store->set_reachable(false);
  simulation_.run_for(100ms);
  leader.store->set_reachable(true);
  simulation_.run_for(1s);
  EXPECT_EQ(std::get<ChannelId>(result.value()), ChannelId{to_integer(channels_.rbegin()->first) + 1});
  EXPECT_EQ(&get_leader(), &leader);
}

TEST_F(FailoverTest, DrainedLeaderHandsOverAtOnce) {
  TestCoordinator& leader = get_leader();
  bool is_drained = false;
  leader.coordinator->start_drain([&] { is_drained = true; });
  simulation_.run_for(200ms);
  EXPECT_TRUE(is_drained);
  EXPECT_NE(&get_leader(), &leader);
}

TEST_F(FailoverTest, RestartedNodeGetsTheViewFromAMerger) {
  for (TestCoordinator& node : coordinators_) kill_coordinator(node);
  kill_node(*mergers_[0]);
  kill_node(*ingest_);
  start_node(*ingest_);
  EXPECT_FALSE(get_view().is_incarnation_removed("channel-0", channels_.begin()->first));
  simulation_.run_for(500ms);
  EXPECT_EQ(get_view().get_channels().size(), 10);
  EXPECT_FALSE(get_view().is_coordinator_reachable());
}

TEST_F(FailoverTest, ErasedStoreIsRestoredFromTheNodes) {
  restart_coordinators({});
  expect_unchanged_views(8s);
  EXPECT_GT(start_channel("next"), channels_.rbegin()->first);
  EXPECT_EQ(get_status()["pools"]["video"]["reserved_track_count"], 11);
}

TEST_F(FailoverTest, RolledBackStoreReusesNoChannelId) {
  const MemoryStoreState old_state = store_state_;
  ASSERT_TRUE(open_channels(700, StartRetry::enabled).empty());
  simulation_.run_for(1s);
  channels_ = {*get_view().get_channels().rbegin()};
  restart_coordinators(old_state);
  expect_unchanged_views(8s);
  EXPECT_GT(start_channel("next"), channels_.rbegin()->first);
}

TEST_F(FailoverTest, NodeIgnoresAnotherCluster) {
  for (TestNode& node : nodes_) kill_node(node);
  ++cluster_id_;
  restart_coordinators({});
  const TestNode& new_node = add_node({.role = Role::edge});
  ASSERT_TRUE(simulation_.run_until([&] { return new_node.directory->is_coordinator_reachable(); }, 10s));
  start_node(*mergers_[0]);
  simulation_.run_for(10s);
  EXPECT_EQ(new_node.directory->get_nodes().size(), 1);
  EXPECT_TRUE(mergers_[0]->directory->get_nodes().empty());
  EXPECT_FALSE(mergers_[0]->directory->is_channel_removed(channels_.begin()->first));
}

TEST_F(FailoverTest, DamagedCacheIsAnError) {
  kill_node(*ingest_);
  std::string cache(ingest_->cache.as_text());
  cache.back() ^= 1;
  ingest_->cache = Bytes::copy_from(cache);
  EXPECT_THROW(start_node(*ingest_), std::runtime_error);
}

}  // namespace
}  // namespace tracksplit
