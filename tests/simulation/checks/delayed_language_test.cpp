// A translation that answers each sentence of 5 s two seconds after its end, beside an original output.

#include "adapters/stage/synthetic_work.h"
#include "base/core/output_delay.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The parameter is the stage's start-up time in seconds.
class DelayedLanguageTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr TrackIndex translate_track = 3;
  static constexpr size_t pause_unit_count = 3s / 20ms;

  void start_channel() {
    const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
    PipelineConfig pipeline = make_synthetic_pipeline({fast, fast, fast, translator});
    pipeline.languages = {"es"};
    pipeline.original_output = "denoise";
    plan.cluster.node_counts[Role::audio_processor] = 4;
    plan.cluster.policy.pipelines = {pipeline};
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
      dispatch_frame<WorkResult>(frame, [&](const WorkResult& result) {
        if (result.lease.track != translate_track) return;
        processor_name = sender.get_name();
        open_unit_count = (result.flags & unit_flags::continued) != 0 ? open_unit_count + 1 : 0;
      });
      dispatch_frame<Work>(frame, [&](const Work& work) {
        if (work.lease.track == translate_track && work.unit.has_flag(unit_flags::decode_only))
          ++replayed_count;
      });
    });
    get_cluster().add_entry_observer([this](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
      const auto* decision = std::get_if<DecisionRecord>(&entry.record);
      if (decision != nullptr && decision->track == translate_track)
        decisions[decision->position] = *decision;
    });
    run_for(20s);
    for (int index = 0; index < 8; ++index) get_workload().add_live_viewer();
    run_for(1s);
    replayed_count = 0;
  }

  SimulatedNode& get_processor() { return get_node_by_name(processor_name); }

  /// `offset` counts from the start of the next sentence.
  void run_into_sentence(Duration offset) {
    for (Duration elapsed{}; open_unit_count == 0 || open_unit_count > 5; elapsed += 10ms) {
      ASSERT_LT(elapsed, 16s);
      run_for(10ms);
    }
    run_for(offset);
  }

  size_t count_fallbacks() const {
    return std::ranges::count_if(decisions, [](const auto& item) { return item.second.epoch == Epoch{}; });
  }

  /// No output has a gap, each has its own delay, and no sentence has two versions without a mark.
  void expect_steady_outputs() {
    std::set<size_t> outputs;
    for (const auto& viewer : get_workload().get_viewers()) {
      if (viewer.is_pinned) continue;
      const size_t output = viewer.history.output_index;
      outputs.insert(output);
      const Duration expected_delay =
          output == 0 ? 0s : translator.max_latency + translator.max_replay_time + 2s;
      EXPECT_LT(viewer.longest_gap / 1ms, 300) << output;
      EXPECT_GT(viewer.last_bundle_time, run->get_simulation().get_time() - 100ms) << output;
      EXPECT_GT(viewer.longest_delay / 1ms, expected_delay / 1ms * 9 / 10) << output;
      EXPECT_LT(viewer.longest_delay / 1ms, expected_delay / 1ms + 400) << output;
    }
    EXPECT_EQ(outputs.size(), 2);
    for (const auto& [position, decision] : decisions) {
      const auto next = decisions.find(position + 1);
      if ((decision.flags & unit_flags::continued) == 0 || next == decisions.end()) continue;
      EXPECT_TRUE(next->second.epoch == decision.epoch || next->second.epoch == Epoch{})
          << to_integer(position);
    }
    finish_run();
  }

  void expect_no_loss() {
    run_for(30s);
    EXPECT_EQ(count_fallbacks(), 0);
    expect_steady_outputs();
  }

  StageConfig translator = make_synthetic_stage_config({.delay = 20ms,
                                                        .startup = GetParam() * 1s,
                                                        .sentence_duration = 5s,
                                                        .sentence_interval = 8s,
                                                        .sentence_latency = 2s});
  std::map<Position, DecisionRecord> decisions;
  std::string processor_name;
  size_t open_unit_count = 0;
  size_t replayed_count = 0;
};
INSTANTIATE_TEST_SUITE_P(Startup, DelayedLanguageTest, testing::Values(0, 2));

TEST_P(DelayedLanguageTest, SuccessorReplaysFromTheNamedPoint) {
  start_channel();
  run_into_sentence(3s);
  SimulatedCluster::cut_power(get_processor());
  expect_no_loss();
  EXPECT_EQ(replayed_count, pause_unit_count);
}

TEST_P(DelayedLanguageTest, FailureJustBeforeTheAnswerLosesNothing) {
  start_channel();
  run_into_sentence(6800ms);
  SimulatedCluster::cut_power(get_processor());
  expect_no_loss();
}

TEST_P(DelayedLanguageTest, PausedProcessorReturnsInTheSameSentence) {
  start_channel();
  run_into_sentence(2s);
  SimulatedNode& processor = get_processor();
  processor.host.pause();
  run_for(1s);
  processor.host.resume();
  expect_no_loss();
}

TEST_P(DelayedLanguageTest, NewLeaderKnowsTheReplayPoint) {
  start_channel();
  run_into_sentence(6s);
  SimulatedCluster::cut_power(*list_replicas().front());
  SimulatedCluster::cut_power(get_processor());
  expect_no_loss();
  EXPECT_EQ(replayed_count, pause_unit_count);
}

TEST_P(DelayedLanguageTest, DrainMovesTheTrackBetweenSentences) {
  start_channel();
  run_into_sentence(3s);
  SimulatedNode& processor = get_processor();
  processor.process->service->start_drain([] {});
  expect_no_loss();
  EXPECT_NE(&get_processor(), &processor);
}

TEST_P(DelayedLanguageTest, SentenceBeyondTheDeclaredLatencyIsSplitAndItsLossIsMarked) {
  translator.max_latency = 4s;
  start_channel();
  run_into_sentence(4500ms);
  EXPECT_EQ(count_fallbacks(), 0);
  EXPECT_EQ(replayed_count, 0);
  SimulatedCluster::cut_power(get_processor());
  run_for(30s);
  EXPECT_EQ(count_fallbacks(), 1);
  expect_steady_outputs();
}

TEST_P(DelayedLanguageTest, RelaysKeepTheDelay) {
  plan.cluster.node_counts[Role::edge] = 10;
  start_channel();
  expect_no_loss();
}

}  // namespace
}  // namespace tracksplit
