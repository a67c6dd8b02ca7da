// What the edges tell their recorders and pushers while nodes fail.

#include "adapters/directory/export_revocation.h"
#include "protocol/peer/export_messages.h"
#include "roles/edge/edge.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Reads like a recorder, which asks again at its position after each ArchiveUnavailable.
class ExportReader {
 public:
  ExportReader(SimulatedNode& edge, Cursor cursor, const TrackTimestamps& timestamps = {})
      : request{.channel = "news", .cursor = cursor, .pin_incarnation = true, .last_timestamps = timestamps},
        host_(edge.host),
        listener_(host_.listen(
            host_.get_name() + ":0",
            [&edge](std::unique_ptr<Connection> connection) {
              dynamic_cast<Edge&>(*edge.process->service).accept_internal_viewer(std::move(connection));
            })),
        timer_(host_.create_timer([this] { open_connection(); })) {
    open_connection();
  }

  /// Has the reader's position.
  WatchRequest request;
  bool awaits_archives = true;
  std::vector<ArchiveUnavailable> notices;
  std::vector<uint64_t> sequences;
  size_t fallback_count = 0;

 private:
  void open_connection() {
    connection_ = host_.connect(listener_->get_address());
    connection_->set_handlers({.on_frame =
                                   [this](const Frame& frame) {
                                     dispatch_frame<WatchAccepted, Bundle, ArchiveUnavailable>(
                                         frame, [this](const auto& message) { handle_message(message); });
                                   },
                               .on_close = [](const std::string& reason) { ADD_FAILURE() << reason; }});
    connection_->send(request);
  }
  void handle_message(const WatchAccepted& accepted) { request.cursor = accepted.cursor; }
  void handle_message(const Bundle& bundle) {
    request.cursor = {request.cursor.value().incarnation, bundle.index + 1};
    request.last_timestamps.add_units(bundle.audio, bundle.video);
    if (bundle.video.frames.empty()) return;
    const Unit& frame = bundle.video.frames.back().unit;
    sequences.push_back(frame.sequence);
    if (frame.has_flag(unit_flags::fallback)) ++fallback_count;
  }
  void handle_message(const ArchiveUnavailable& notice) {
    notices.push_back(notice);
    if (!awaits_archives) return;
    connection_.reset();
    timer_->start_at(host_.now() + 500ms);
  }

  SimulatedRuntime& host_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Connection> connection_;
};

class ExportFailoverTest : public ScriptedRunTest {
 protected:
  ExportFailoverTest() {
    plan.cluster.node_counts[Role::merger] = 6;
    plan.cluster.policy.payload_copy_count = 3;
    plan.cluster.edge.max_export_count = 1;
  }

  SimulatedNode& get_edge(size_t index) { return *get_cluster().list_nodes(Role::edge).at(index); }

  /// Returns the position of a recorder's checkpoint, which is `lag` before the return.
  WatchRequest record_until(Duration lag) {
    start_run();
    WatchRequest checkpoint;
    {
      const ExportReader first(get_edge(0), {first_incarnation, 0});
      run_for(15s);
      checkpoint = first.request;
      next_sequence = first.sequences.back() + 1;
    }
    run_for(lag);
    return checkpoint;
  }

  /// The edge has no cache of the channel.
  ExportReader& start_successor(const WatchRequest& checkpoint) {
    SimulatedNode& edge = get_cluster().add_node(Role::edge);
    run_for(1s);
    return reader.emplace(edge, checkpoint.cursor.value(), checkpoint.last_timestamps);
  }

  void expect_each_frame() {
    ASSERT_GT(reader->sequences.size(), 300);
    for (size_t index = 0; index < reader->sequences.size(); ++index)
      ASSERT_EQ(reader->sequences[index], next_sequence + index);
    EXPECT_EQ(reader->request.cursor.value().incarnation,
              get_live_viewer().viewer->get_cursor().value().incarnation);
  }

  bool is_revoked(size_t edge_index) {
    return are_export_leases_revoked(*get_edge(edge_index).process->directory);
  }

  std::optional<ExportReader> reader;
  uint64_t next_sequence = 0;
};

/// The parameters are the playout delay and the lag of the checkpoint, in seconds.
class ExportArchiveTest : public ExportFailoverTest, public testing::WithParamInterface<std::pair<int, int>> {
 protected:
  ExportArchiveTest() { plan.workloads.front().request.playout_delay = GetParam().first * 1s; }
};
INSTANTIATE_TEST_SUITE_P(, ExportArchiveTest,
                         testing::Values(std::pair(0, 8), std::pair(3, 6), std::pair(7, 8)));

TEST_P(ExportArchiveTest, SuccessorGetsEachFrameProcessedOnceAPausedMergerReturns) {
  const WatchRequest checkpoint = record_until(GetParam().second * 1s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) merger->host.pause();
  start_successor(checkpoint);
  run_for(6s);
  expect_takeovers(1);
  EXPECT_TRUE(reader->sequences.empty());
  replicas.front()->host.resume();
  run_for(8s);
  expect_each_frame();
  EXPECT_EQ(reader->fallback_count, 0);
}

TEST_P(ExportArchiveTest, SuccessorGetsEachFrameOnceAKilledMergerReturns) {
  const WatchRequest checkpoint = record_until(GetParam().second * 1s);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : replicas) SimulatedCluster::kill_node(*merger);
  start_successor(checkpoint);
  run_for(6s);
  get_cluster().start_node(*replicas.back());
  // It has not measured the ingest's clock, so the playout delay of its last bundles starts again.
  run_for(8s + GetParam().first * 1s);
  expect_each_frame();
  // A restarted merger knows its entries as committed only up to its last checkpoint.
  EXPECT_LE(reader->fallback_count, 30);
}

TEST_F(ExportFailoverTest, SuccessorThatDoesNotWaitIsToldTheAgeOfTheTakeoverAndContinues) {
  const WatchRequest checkpoint = record_until(8s);
  for (SimulatedNode* merger : list_replicas()) SimulatedCluster::kill_node(*merger);
  run_for(17s);
  start_successor(checkpoint);
  run_for(1s);
  reader->awaits_archives = false;
  run_for(2s);
  ASSERT_FALSE(reader->notices.empty());
  const ArchiveUnavailable& notice = reader->notices.back();
  EXPECT_NEAR(to_seconds(notice.live_timestamp.value() - notice.end_timestamp), 19, 2);
  EXPECT_GT(reader->sequences.at(0), next_sequence);
}

TEST_F(ExportFailoverTest, SuccessorDoesNotWaitForErasedMergers) {
  const WatchRequest checkpoint = record_until(8s);
  erase_disks(list_replicas());
  start_successor(checkpoint);
  run_for(4s);
  EXPECT_GT(reader->sequences.at(0), next_sequence);
}

TEST_F(ExportFailoverTest, RecorderWhoseEdgeSurvivesDoesNotWait) {
  start_run();
  reader.emplace(get_edge(0), Cursor{first_incarnation, 0});
  run_for(10s);
  for (SimulatedNode* merger : list_replicas()) SimulatedCluster::kill_node(*merger);
  run_for(3s);
  expect_each_frame();
  EXPECT_TRUE(reader->notices.empty());
}

TEST_F(ExportFailoverTest, EdgeThatIsCutOffFromTheCoordinatorsLearnsThatItsLeasesHaveEnded) {
  start_run();
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator))
    get_network().partition(get_edge(0).host, coordinator->host);
  EXPECT_TRUE(run->get_simulation().run_until([&] { return is_revoked(0); }, 5s));
  EXPECT_FALSE(is_revoked(1));
  get_network().heal_partitions();
  EXPECT_TRUE(run->get_simulation().run_until([&] { return !is_revoked(0); }, 5s));
}

TEST_F(ExportFailoverTest, LeasesLastWhileNoOtherEdgeCanGetThem) {
  start_run();
  SimulatedNode& coordinator = *get_cluster().list_nodes(Role::coordinator).at(0);
  SimulatedCluster::kill_node(coordinator);
  EXPECT_FALSE(run->get_simulation().run_until([&] { return is_revoked(0); }, 10s));
  get_cluster().start_node(coordinator);
  EXPECT_FALSE(run->get_simulation().run_until([&] { return is_revoked(0); }, 10s));
  SimulatedCluster::kill_node(get_edge(1));
  get_network().partition(get_edge(0).host, coordinator.host);
  EXPECT_FALSE(run->get_simulation().run_until([&] { return is_revoked(0); }, 10s));
}

}  // namespace
}  // namespace tracksplit
