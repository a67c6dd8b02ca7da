// Expected failures; see tests/known_issues/README.md.

#include <gmock/gmock.h>

#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/stream_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

constexpr ChannelId first_incarnation{1};

class KnownLossTest : public ScriptedRunTest {
 protected:
  /// Each element is a unit's source and sequence.
  using UnitSet = std::set<std::pair<Source, uint64_t>>;

  struct Recording {
    std::unique_ptr<Viewer> viewer;
    UnitSet units;
    bool is_finished = false;
    std::optional<Error> error;
    /// The viewer is destroyed at the first bundle of a live salvage, and its cursor is stored.
    bool stops_in_salvage = false;
    std::optional<Cursor> stop_cursor;
  };

  KnownLossTest() {
    plan.faults.exceeds_durability_promise = true;
    plan.cluster.node_counts[Role::merger] = 5;
  }

  void start_channel() {
    start_run();
    replicas = list_replicas();
    ASSERT_EQ(replicas.size(), replication_factor);
  }

  Recording& add_viewer(Cursor cursor, bool is_pinned) {
    Recording& recording = recordings.emplace_back();
    const auto record_bundle = [&recording](const Bundle& bundle) {
      for (const auto* outputs : {&bundle.video.frames, &bundle.audio.packets}) {
        for (const OutputUnit& output : *outputs) {
          if (!output.unit.has_flag(unit_flags::decode_only))
            recording.units.emplace(output.unit.source, output.unit.sequence);
        }
      }
      if (!recording.stops_in_salvage || bundle.index < first_live_salvage_bundle) return;
      recording.stop_cursor = Cursor{first_incarnation, bundle.index + 1};
      recording.viewer.reset();
    };
    recording.viewer = std::make_unique<Viewer>(
        get_workload().get_viewer_host(),
        ViewerOptions{.addresses = get_cluster().list_client_addresses(Role::edge),
                      .channel = "news",
                      .cursor = cursor,
                      .pin_incarnation = is_pinned},
        Viewer::Handlers{.on_bundle = record_bundle, .on_finished = [&recording](std::optional<Error> error) {
                           recording.is_finished = true;
                           recording.error = std::move(error);
                         }});
    return recording;
  }

  static UnitSet list_stored_units(const SimulatedNode& merger) {
    UnitSet units;
    const auto replica = merger.data.disk.replicas.find(first_incarnation);
    if (replica == merger.data.disk.replicas.end()) return units;
    for (const LogEntry& entry : replica->second.entries) {
      if (const auto* record = std::get_if<UnitRecord>(&entry.record))
        units.emplace(record->unit.source, record->unit.sequence);
    }
    return units;
  }

  static UnitSet subtract_units(UnitSet units, const UnitSet& removed_units) {
    std::erase_if(units, [&](const auto& unit) { return removed_units.contains(unit); });
    return units;
  }

  /// Sets `acknowledged_units` to the leader's units, and runs until the publisher has their outcomes.
  void record_acknowledged_units() {
    acknowledged_units = list_stored_units(*replicas[0]);
    ASSERT_TRUE(run->get_simulation().run_until(
        [&] {
          return get_workload().get_outcome_count(UnitOutcome::acknowledged) >= acknowledged_units.size();
        },
        100ms));
  }

  /// Afterwards only `replicas[0]` and `replicas[1]` store `exposed_units`, which are acknowledged.
  void commit_without_third_replica() {
    for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, replicas[2]->host);
    run_for(300ms);
    ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
    exposed_units = subtract_units(acknowledged_units, list_stored_units(*replicas[2]));
    ASSERT_GT(exposed_units.size(), 10);
  }

  void restart_nodes(Role role) {
    for (SimulatedNode* node : get_cluster().list_nodes(role)) {
      SimulatedCluster::kill_node(*node);
      get_cluster().start_node(*node);
    }
  }

  /// The first incarnation's output and salvage must have all acknowledged units, or end with an error.
  void expect_complete_output_or_error() {
    restart_nodes(Role::edge);
    run_for(1s);
    const Recording& output = add_viewer({first_incarnation, 0}, true);
    const Recording& salvage = add_viewer({first_incarnation, first_salvage_bundle}, true);
    run_for(2s);
    ASSERT_TRUE(output.is_finished);
    const UnitSet missing_units =
        subtract_units(subtract_units(acknowledged_units, output.units), salvage.units);
    ASSERT_THAT(subtract_units(missing_units, exposed_units), IsEmpty());
    if (!missing_units.empty() && !output.error)
      GTEST_SKIP() << "known issue: no error reports missing_count=" << missing_units.size() << " units";
    if (!missing_units.empty()) {
      EXPECT_EQ(output.error->code, ErrorCode::cursor_expired);
    }
  }

  std::vector<SimulatedNode*> replicas;
  UnitSet acknowledged_units;
  UnitSet exposed_units;
  std::deque<Recording> recordings;
};

TEST_F(KnownLossTest, ViewerThatResumesInsideItsLiveSalvageGetsTheLastFrames) {
  // The log then ends with frames whose audio it lacks, so their pairing is not final.
  plan.workloads.front().source.send_lag.audio = 60ms;
  ASSERT_NO_FATAL_FAILURE(start_channel());
  Recording& first = add_viewer({first_incarnation, 0}, false);
  first.stops_in_salvage = true;
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  ASSERT_TRUE(run->get_simulation().run_until([&] { return first.stop_cursor.has_value(); }, 3s));

  // The followers elect a leader whose log lacks the uncommitted end of that salvage.
  SimulatedCluster::kill_node(*replicas[0]);
  for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
  run_for(4s);
  restart_nodes(Role::edge);
  run_for(1s);
  const Recording& second = add_viewer(*first.stop_cursor, false);
  run_for(3s);
  ASSERT_EQ(second.viewer->get_cursor().value().incarnation, get_workload().get_current_incarnation());
  const UnitSet missing_units = subtract_units(subtract_units(acknowledged_units, first.units), second.units);
  const auto frame_count = std::ranges::count(missing_units, Source::video, &UnitSet::value_type::first);
  // At most the frames of the lag and one more, with their audio.
  if (!missing_units.empty() && frame_count <= 3 && missing_units.size() <= 8)
    GTEST_SKIP() << "known issue: the viewer has skipped frame_count=" << frame_count << " frames";
  EXPECT_THAT(missing_units, IsEmpty());
}

TEST_F(KnownLossTest, LiveViewerGetsTheUnitsOfAPartitionedMajority) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const Recording& recording = add_viewer({first_incarnation, 0}, false);
  run_for(1s);
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const SimulatedNode& node : get_cluster().get_nodes()) {
    if (&node == replicas[0] || &node == replicas[1]) continue;
    for (const size_t index : {0, 1}) get_network().partition(replicas[index]->host, node.host);
  }
  run_for(5s);
  ASSERT_EQ(get_workload().get_incarnation_count(), 2);
  ASSERT_EQ(recording.viewer->get_cursor().value().incarnation, get_workload().get_current_incarnation());
  const UnitSet missing_units = subtract_units(acknowledged_units, recording.units);
  if (!missing_units.empty() && std::ranges::includes(exposed_units, missing_units))
    GTEST_SKIP() << "known issue: the outdated replica lacks missing_count=" << missing_units.size()
                 << " units";
  EXPECT_THAT(missing_units, IsEmpty());
}

TEST_F(KnownLossTest, IncompleteLastCopyEndsWithAnErrorIfTheIngestFailsToo) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  erase_disks({replicas[0], replicas[1]});
  restart_nodes(Role::ingest);
  run_for(5s);
  ASSERT_EQ(get_workload().get_incarnation_count(), 2);
  expect_complete_output_or_error();
}

TEST_F(KnownLossTest, LogOfTwoRolledBackDisksEndsWithAnError) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  const std::array earlier_data{replicas[0]->data, replicas[1]->data};
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  get_network().heal_partitions();
  for (const size_t index : {0, 1}) {
    get_cluster().roll_back_node(*replicas[index], earlier_data[index]);
    get_cluster().start_node(*replicas[index]);
  }
  run_for(3s);
  get_workload().end_stream();
  run_for(3s);
  expect_complete_output_or_error();
}

TEST_F(KnownLossTest, SpareCopiesALogBeforeItsLastHolderIsErased) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(800ms);
  erase_disks({replicas[0], replicas[1]});
  UnitSet missing_units = acknowledged_units;
  for (const SimulatedNode* merger : get_cluster().list_nodes(Role::merger))
    missing_units = subtract_units(missing_units, list_stored_units(*merger));
  if (missing_units == exposed_units)
    GTEST_SKIP() << "known issue: no disk has missing_count=" << missing_units.size() << " units";
  EXPECT_THAT(missing_units, IsEmpty());
}

using KnownStallTest = ScriptedRunTest;

TEST_F(KnownStallTest, HungStageThatMayAnswerInBurstsFallsBackInTime) {
  // The stage answers nothing from the timestamp 60 s on, which is 6 s after the start.
  plan.workloads.front().source.first_timestamp = SourceTime(54s);
  StageConfig hanging =
      make_synthetic_stage_config({.delay = 20ms, .sentence_duration = 40s, .sentence_interval = 60s});
  hanging.max_latency = 5s;
  const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({fast, hanging, fast, fast})};
  start_run();
  expect_live_viewer(500ms);
  ASSERT_EQ(get_live_viewer().raw_bundle_count, 0);
  run_for(12s);
  ASSERT_GT(get_live_viewer().raw_bundle_count, 0);
  const Duration gap = get_live_viewer().longest_gap;
  if (!HasFailure() && abs(gap - hanging.max_latency) < 1s)
    GTEST_SKIP() << "known issue: the viewer has gap_ms=" << gap / 1ms;
  expect_live_viewer(2s);
}

}  // namespace
}  // namespace tracksplit
