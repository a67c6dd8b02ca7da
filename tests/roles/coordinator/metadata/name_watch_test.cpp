// Which nodes get a channel's entry, from the coordinator and without one.

#include <fmt/format.h>

#include "adapters/directory/holders.h"
#include "adapters/directory/name_watches.h"
#include "adapters/directory/routes.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class NameWatchTest : public ControlPlaneTest, public testing::WithParamInterface<Role> {
 protected:
  void SetUp() override {
    policy_.retention = 5s;
    start_cluster(12);
    news_ = start_channel("news");
    start_channel("sport");
    new_nodes_watch_all_names_ = false;
    node_ = &add_node({.role = GetParam()});
    wait_for_nodes();
    simulation_.get_network().add_frame_observer(
        [this](const SimulatedRuntime&, const SimulatedRuntime& receiver, const Frame& frame) {
          if (&receiver == &node_->host && frame.type / 100 == DirectoryUpdate::type / 100)
            received_size_ += frame.body.size();
        });
  }

  const Directory& get_directory() const { return *node_->directory; }

  /// Watches `name`, and returns the time until the lookup has ended.
  Duration look_up(const std::string& name) {
    const Duration start_time = simulation_.get_time();
    bool has_ended = false;
    node_->watches.push_back(get_directory().watch_name(name, [&] { has_ended = true; }));
    EXPECT_TRUE(simulation_.run_until([&] { return has_ended; }, 5s));
    return simulation_.get_time() - start_time;
  }

  void expect_live_entry() {
    EXPECT_TRUE(get_directory().is_name_known("news"));
    ASSERT_EQ(get_directory().get_channels().size(), 1);
    const ChannelEntry& entry = get_directory().get_channels().at(news_);
    EXPECT_EQ(entry.state, ChannelState::live);
    EXPECT_EQ(entry.replicas, get_entry(news_).replicas);
    EXPECT_EQ(entry.config.has_value(), GetParam() == Role::ingest);
  }

  void kill_coordinators() {
    for (TestCoordinator& coordinator : coordinators_) kill_coordinator(coordinator);
  }

  void restart_node(TestNode& node) {
    kill_node(node);
    start_node(node);
  }

  void end_news() {
    edit_report_ = [this](ChannelReport& report) { report.is_ended = report.channel == news_; };
    refresh_reports();
  }

  TestNode* node_ = nullptr;
  ChannelId news_ = ChannelId::none;
  size_t received_size_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Roles, NameWatchTest, testing::Values(Role::ingest, Role::edge));

TEST_P(NameWatchTest, StartsOfOtherChannelsCauseNoTraffic) {
  look_up("news");
  received_size_ = 0;
  ASSERT_TRUE(open_channels(10).empty());
  EXPECT_EQ(received_size_, 0);
  expect_live_entry();
}

TEST_P(NameWatchTest, WatchedNameGetsItsStartItsTakeoverAndItsRemoval) {
  look_up("later");
  EXPECT_TRUE(get_directory().is_name_known("later"));
  const ChannelId id = news_ = start_channel("later");
  const Term term = take_over_channel(id).get_generation_term();
  EXPECT_EQ(get_directory().get_channels().at(id).get_generation_term(), term);
  EXPECT_FALSE(get_directory().is_incarnation_removed("later", id));
  end_news();
  simulation_.run_for(7s);
  EXPECT_TRUE(get_directory().is_incarnation_removed("later", id));
  EXPECT_TRUE(get_directory().get_channels().empty());
}

TEST_P(NameWatchTest, EntryThatIsNotWatchedIsNotTakenForRemoved) {
  look_up("sport");
  EXPECT_FALSE(get_directory().is_incarnation_removed("news", news_));
  const NameWatch watch = get_directory().hold_name("news");
  EXPECT_FALSE(get_directory().is_incarnation_removed("news", news_));
}

TEST_P(NameWatchTest, ReleasedNameIsDroppedAndCausesNoFurtherTraffic) {
  look_up("news");
  simulation_.run_for(40s);
  expect_live_entry();
  node_->watches.clear();
  simulation_.run_for(40s);
  EXPECT_TRUE(get_directory().get_channels().empty());
  received_size_ = 0;
  ASSERT_EQ(execute_request({.action = AdminAction::set_priority, .name = "news", .priority = 1}),
            AdminOutcome::ok);
  EXPECT_EQ(received_size_, 0);
  look_up("news");
  EXPECT_EQ(get_directory().get_channels().at(news_).priority, 1);
}

TEST_P(NameWatchTest, FailoverResendsNoEntry) {
  look_up("news");
  received_size_ = 0;
  kill_coordinator(get_leader());
  simulation_.run_for(3s);
  ASSERT_TRUE(get_directory().is_coordinator_reachable());
  EXPECT_LT(received_size_, 400);
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "news"}), AdminOutcome::ok);
  EXPECT_TRUE(get_directory().get_channels().at(news_).is_stopped);
}

TEST_P(NameWatchTest, RegistrationBringsWhatTheNodeHasMissed) {
  look_up("news");
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "sport"}), AdminOutcome::ok);
  node_->host.pause();
  simulation_.run_for(3s);
  ASSERT_EQ(execute_request({AdminAction::allow_channel, "sport"}), AdminOutcome::ok);
  const NodeId merger = add_merger(0).entry.id;
  end_news();
  simulation_.run_for(7s);
  node_->host.resume();
  simulation_.run_for(1s);
  EXPECT_TRUE(get_directory().is_incarnation_removed("news", news_));
  EXPECT_FALSE(get_directory().is_blocked(BlockKind::channel, "sport"));
  EXPECT_NE(get_directory().find_node(merger), nullptr);
  EXPECT_EQ(get_directory().get_nodes(), get_view().get_nodes());
}

TEST_P(NameWatchTest, MergersAnswerWhileTheCoordinatorIsPausedUnnoticed) {
  get_leader().host.pause();
  EXPECT_LT(look_up("news"), 50ms);
  expect_live_entry();
}

TEST_P(NameWatchTest, RestartedNodeFindsALiveChannelWithoutCoordinators) {
  kill_coordinators();
  simulation_.run_for(5s);
  restart_node(*node_);
  simulation_.run_for(100ms);
  EXPECT_LT(look_up("news"), 30ms);
  expect_live_entry();
}

TEST_P(NameWatchTest, LookupOutlastsTheLossOfAZoneAndAllCoordinators) {
  kill_coordinators();
  for (TestNode* merger : mergers_) {
    if (merger->entry.zone == "zone-0") merger->host.pause();
  }
  EXPECT_LT(look_up("news"), 100ms);
  expect_live_entry();
}

TEST_P(NameWatchTest, LookupOutlastsARollingRestartOfTheMergersWithoutCoordinators) {
  kill_coordinators();
  for (TestNode* merger : mergers_) {
    restart_node(*merger);
    simulation_.run_for(4s);
  }
  EXPECT_LT(look_up("news"), 30ms);
  expect_live_entry();
}

TEST_P(NameWatchTest, NodeThatIsCutOffFromTheCoordinatorsLearnsATakeoverAndAStop) {
  look_up("news");
  for (TestCoordinator& coordinator : coordinators_)
    simulation_.get_network().partition(coordinator.host, node_->host);
  simulation_.run_for(10s);
  const Term term = take_over_channel(news_).get_generation_term();
  simulation_.run_for(2s);
  EXPECT_EQ(get_directory().get_channels().at(news_).get_generation_term(), term);
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "news"}), AdminOutcome::ok);
  simulation_.run_for(2500ms);
  EXPECT_TRUE(get_directory().is_blocked(BlockKind::channel, "news"));
  EXPECT_TRUE(get_directory().get_channels().at(news_).is_stopped);
}

TEST_P(NameWatchTest, RouteMovesToTheMergersThatJoin) {
  for (int index = 0; index < 60; ++index) add_merger(index % 3);
  wait_for_nodes();
  const RouteTable routes(get_view().get_nodes());
  for (const TestNode* merger : mergers_) {
    const NodeId id = merger->entry.id;
    const ChannelEntry* entry = merger->directory->find_channel(news_);
    EXPECT_EQ(entry != nullptr && entry->config,
              routes.has_route(id, "news") || is_holder(get_entry(news_), id));
    EXPECT_TRUE(entry == nullptr || *entry == get_entry(news_));
  }
  kill_coordinators();
  EXPECT_LT(look_up("news"), 30ms);
  expect_live_entry();
}

TEST_P(NameWatchTest, LookupEndsAtItsTimeoutWithoutAnyAnswer) {
  kill_coordinators();
  for (TestNode* merger : mergers_) merger->host.pause();
  EXPECT_GE(look_up("news"), NameWatches::lookup_timeout);
  EXPECT_FALSE(get_directory().is_name_known("news"));
  for (TestNode* merger : mergers_) merger->host.resume();
  simulation_.run_for(100ms);
  expect_live_entry();
}

TEST_P(NameWatchTest, NamesBeyondTheLimitsAreNotWatched) {
  const std::string long_name(max_watched_name_size + 1, 'a');
  EXPECT_EQ(get_directory().hold_name(long_name), nullptr);
  EXPECT_TRUE(get_directory().is_name_known(long_name));
  for (size_t index = 0; index < max_watched_name_count; ++index)
    ASSERT_NE(get_directory().hold_name(std::to_string(index)), nullptr);
  look_up("news");
  EXPECT_FALSE(get_directory().is_name_known("news"));
  EXPECT_TRUE(get_directory().is_coordinator_reachable());
  simulation_.run_for(3s);
  look_up("news");
  expect_live_entry();
}

class StartTrafficTest : public ControlPlaneTest {
 protected:
  /// Returns the bytes of all messages that are not periodic, per start.
  double measure_starts() {
    simulation_.run_for(1s);
    size_ = 0;
    constexpr int count = 20;
    for (int index = 0; index < count; ++index) start_channel(fmt::format("channel-{:03}", channel_count_++));
    return static_cast<double>(size_) / count;
  }

  size_t size_ = 0;
  int channel_count_ = 0;
};

TEST_F(StartTrafficTest, DoesNotGrowWithTheNodes) {
  start_cluster(30);
  simulation_.get_network().add_frame_observer(
      [this](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
        if (frame.type / 100 == DirectoryUpdate::type / 100 && frame.type != ReportLoad::type &&
            frame.type != ReportActivity::type)
          size_ += frame.body.size();
      });
  const double small_size = measure_starts();
  new_nodes_watch_all_names_ = false;
  for (int index = 0; index < 60; ++index) {
    add_merger(index % 3);
    add_node({.role = index % 2 == 0 ? Role::ingest : Role::edge});
  }
  wait_for_nodes();
  // In the small cluster, a merger more often holds both the log and the route.
  EXPECT_NEAR(measure_starts() / small_size, 1, 0.1);
}

}  // namespace
}  // namespace tracksplit
