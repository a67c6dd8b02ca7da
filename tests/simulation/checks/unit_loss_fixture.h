#pragma once

#include <gmock/gmock.h>

#include "adapters/stage/synthetic_work.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/payload_copy_override.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {

/// Records which units viewers get, to compare them with the acknowledged ones.
class UnitLossTest : public ScriptedRunTest {
 protected:
  /// Each element is a unit's source and sequence.
  using UnitSet = std::set<std::pair<Source, uint64_t>>;

  struct Recording {
    std::unique_ptr<Viewer> viewer;
    UnitSet units;
    /// The packets whose caption has arrived, also as fallback.
    UnitSet captions;
    bool is_finished = false;
    std::optional<Error> error;
    std::vector<Cursor> accepted_cursors;
    std::vector<LostRange> losses;
    /// If not zero, the viewer is destroyed after this many bundles that follow a takeover.
    int remaining_bundle_count = 0;
    std::optional<Cursor> stop_cursor;
    TrackTimestamps stop_timestamps;
  };

  UnitLossTest() {
    apply_payload_copy_override(plan);
    plan.faults.exceeds_durability_promise = true;
    plan.cluster.node_counts[Role::merger] = 5;
  }

  void start_channel() {
    start_run();
    replicas = list_replicas();
    ASSERT_EQ(replicas.size(), replication_factor);
  }

  Recording& add_viewer(Cursor cursor, bool is_pinned, const TrackTimestamps& last_timestamps = {}) {
    Recording& recording = recordings.emplace_back();
    const auto record_bundle = [this, &recording](const Bundle& bundle) {
      for (const auto* outputs : {&bundle.video.frames, &bundle.audio.packets}) {
        for (const OutputUnit& output : *outputs) {
          if (output.unit.has_flag(unit_flags::decode_only)) continue;
          EXPECT_TRUE(recording.units.emplace(output.unit.source, output.unit.sequence).second);
        }
      }
      for (const OutputUnit& caption : bundle.audio.captions)
        recording.captions.emplace(Source::audio, caption.unit.sequence);
      if (recording.remaining_bundle_count == 0 || get_workload().count_takeovers() == 0 ||
          --recording.remaining_bundle_count > 0)
        return;
      recording.stop_timestamps = recording.viewer->get_last_timestamps();
      recording.stop_cursor = recording.viewer->get_cursor();
      recording.viewer.reset();
    };
    recording.viewer = std::make_unique<Viewer>(
        get_workload().get_viewer_host(),
        ViewerOptions{.addresses = get_cluster().list_client_addresses(Role::edge),
                      .channel = "news",
                      .cursor = cursor,
                      .pin_incarnation = is_pinned,
                      .last_timestamps = last_timestamps},
        Viewer::Handlers{.on_accepted =
                             [&recording](const WatchAccepted& accepted, const std::string&) {
                               recording.accepted_cursors.push_back(accepted.cursor);
                             },
                         .on_bundle = record_bundle,
                         .on_finished =
                             [&recording](std::optional<Error> error) {
                               recording.is_finished = true;
                               recording.error = std::move(error);
                             },
                         .on_loss =
                             [&recording](const UnitsLost& loss) {
                               std::ranges::copy(loss.ranges, std::back_inserter(recording.losses));
                             }});
    return recording;
  }

  UnitSet list_stored_units(const SimulatedNode& merger) {
    UnitSet units;
    const auto replica = merger.data.disk.replicas.find(first_incarnation);
    if (replica == merger.data.disk.replicas.end()) return units;
    for (const LogEntry& entry : replica->second.entries) {
      if (const auto* record = std::get_if<UnitRecord>(&entry.record))
        units.emplace(record->unit.source, record->unit.sequence);
    }
    return units;
  }

  /// The acknowledged units that no merger stores.
  UnitSet list_unstored_units() {
    UnitSet units = acknowledged_units;
    for (const SimulatedNode* merger : get_cluster().list_nodes(Role::merger))
      units = subtract_units(units, list_stored_units(*merger));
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

  void expect_every_unit(const Recording& recording) const {
    EXPECT_EQ(recording.error.value_or(Error{}).message, "");
    EXPECT_THAT(recording.losses, testing::IsEmpty());
    EXPECT_THAT(subtract_units(acknowledged_units, recording.units), testing::IsEmpty());
  }

  /// The viewer has caught up with the live one.
  void expect_live_recording(const Recording& recording) {
    const Cursor cursor = recording.viewer->get_cursor().value();
    const Cursor live_cursor = get_live_viewer().viewer->get_cursor().value();
    EXPECT_EQ(cursor.incarnation, live_cursor.incarnation);
    EXPECT_GE(cursor.next_bundle + 2, live_cursor.next_bundle);
    EXPECT_GT(get_live_viewer().last_bundle_time, run->get_simulation().get_time() - 100ms);
  }

  /// A new viewer gets `acknowledged_units` from the log, not from the cache of an edge.
  const Recording& expect_complete_log() {
    restart_nodes(Role::edge);
    run_for(1s);
    const Recording& output = add_viewer({first_incarnation, 0}, true);
    run_for(2s);
    expect_every_unit(output);
    return output;
  }

  /// Sets `skipped_units` for a viewer that leaves `bundle_count` bundles after the leader has taken its log
  /// over, and resumes when that leader has failed and its former followers have returned.
  void resume_after_second_failure(int bundle_count = 1) {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    Recording& first = add_viewer({first_incarnation, 0}, false);
    first.remaining_bundle_count = bundle_count;
    run_for(1s);
    ASSERT_NO_FATAL_FAILURE(record_acknowledged_units());
    for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
    ASSERT_TRUE(run->get_simulation().run_until([&] { return first.stop_cursor.has_value(); }, 3s));

    SimulatedCluster::kill_node(*replicas[0]);
    for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
    run_for(4s);
    restart_nodes(Role::edge);
    run_for(1s);
    const Recording& second = add_viewer(*first.stop_cursor, false, first.stop_timestamps);
    run_for(3s);
    expect_live_recording(second);
    EXPECT_EQ(subtract_units(second.units, first.units), second.units);
    skipped_units = subtract_units(subtract_units(acknowledged_units, first.units), second.units);
  }

  /// Sets `skipped_units` for a viewer that is in the generation of an outdated copy when
  /// `restore_replicas` runs. Until then, `replicas[0]` and `replicas[1]` are paused.
  void restore_majority_after_takeover(const std::function<void()>& restore_replicas) {
    plan.workloads.front().request.playout_delay = 3s;
    const StageConfig slow = make_synthetic_stage_config({.delay = 900ms});
    plan.cluster.policy.pipelines = {make_synthetic_pipeline({slow, slow, slow, slow})};
    ASSERT_NO_FATAL_FAILURE(start_channel());
    const Recording& recording = add_viewer({first_incarnation, 0}, false);
    run_for(3s);
    ASSERT_NO_FATAL_FAILURE(commit_without_third_replica());
    for (const size_t index : {0, 1}) replicas[index]->host.pause();
    // Only the publisher can then replay those units.
    restart_nodes(Role::ingest);
    ASSERT_TRUE(run->get_simulation().run_until(
        [&] { return recording.viewer->get_cursor().value().incarnation != first_incarnation; }, 5s));
    get_network().heal_partitions();
    restore_replicas();
    run_for(8s);
    expect_live_recording(recording);
    skipped_units = subtract_units(acknowledged_units, recording.units);
  }

  std::vector<SimulatedNode*> replicas;
  UnitSet skipped_units;
  UnitSet acknowledged_units;
  UnitSet exposed_units;
  std::deque<Recording> recordings;
};

}  // namespace tracksplit
