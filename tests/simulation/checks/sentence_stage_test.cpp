// An audio stage that declares 11 s, and holds the units of 5 s in every 8 s.

#include "adapters/stage/synthetic_work.h"
#include "protocol/peer/lease_messages.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

struct SentenceCase {
  /// The sentence stage feeds the translation, instead of being the translation.
  bool is_upstream = false;
  Duration startup{};
};

std::ostream& operator<<(std::ostream& stream, const SentenceCase& value) {
  return stream << (value.is_upstream ? "Upstream" : "Last") << "Startup" << value.startup / 1s << 's';
}

class SentenceStageTest : public ScriptedRunTest, public testing::WithParamInterface<SentenceCase> {
 protected:
  static constexpr TrackIndex denoise_track = 1;
  static constexpr TrackIndex translate_track = 3;

  void start_channel() {
    StageConfig sentences = make_synthetic_stage_config({.delay = 20ms,
                                                         .jitter = 30ms,
                                                         .startup = GetParam().startup,
                                                         .sentence_duration = 5s,
                                                         .sentence_interval = 8s});
    sentences.max_latency = 11s;
    const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
    const bool is_upstream = GetParam().is_upstream;
    plan.cluster.node_counts[Role::audio_processor] = 4;
    plan.cluster.policy.pipelines = {make_synthetic_pipeline(
        {fast, is_upstream ? sentences : fast, fast, is_upstream ? fast : sentences})};
    start_run([this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
      if (frame.type == OfferLease::type) ++offer_count;
      dispatch_frame<WorkResult>(frame, [&](const WorkResult& result) {
        processor_names[result.lease.track] = sender.get_name();
        if (result.lease.track == get_sentence_track()) result_time = run->get_simulation().get_time();
      });
    });
    get_cluster().add_entry_observer([this](NodeId, ChannelId, LogIndex, const LogEntry& entry) {
      const auto* decision = std::get_if<DecisionRecord>(&entry.record);
      if (decision != nullptr && decision->fallback_reason != FallbackReason::none)
        fallback_positions.insert(decision->position);
    });
    run_for(8s);
    offer_count = 0;
  }

  static TrackIndex get_sentence_track() { return GetParam().is_upstream ? denoise_track : translate_track; }

  SimulatedNode& get_processor(TrackIndex track) { return get_node_by_name(processor_names.at(track)); }

  void run_into_sentence(Duration offset) {
    for (Duration elapsed{}; run->get_simulation().get_time() - result_time < offset; elapsed += 10ms) {
      ASSERT_LT(elapsed, 16s);
      run_for(10ms);
    }
  }

  size_t offer_count = 0;
  std::set<Position> fallback_positions;
  std::map<TrackIndex, std::string> processor_names;
  /// Of the sentence stage's latest result.
  Duration result_time{};
};
INSTANTIATE_TEST_SUITE_P(Stages, SentenceStageTest,
                         testing::Values(SentenceCase{false, 0s}, SentenceCase{false, 2s},
                                         SentenceCase{true, 0s}, SentenceCase{true, 2s}),
                         testing::PrintToStringParamName());

TEST_P(SentenceStageTest, HealthyStageIsNotHedgedAndNeverFallsBack) {
  start_channel();
  run_for(60s);
  EXPECT_EQ(offer_count, 0);
  EXPECT_EQ(fallback_positions.size(), 0);
  finish_run();
}

TEST_P(SentenceStageTest, ShortPauseOfItsProcessorLosesNothing) {
  start_channel();
  run_into_sentence(3s);
  SimulatedNode& processor = get_processor(get_sentence_track());
  processor.host.pause();
  run_for(150ms);
  processor.host.resume();
  run_for(16s);
  EXPECT_EQ(fallback_positions.size(), 0);
  finish_run();
}

TEST_P(SentenceStageTest, NewLeaderKeepsTheSentence) {
  start_channel();
  run_into_sentence(3s);
  SimulatedCluster::cut_power(*list_replicas().front());
  run_for(24s);
  EXPECT_EQ(fallback_positions.size(), 0);
  finish_run();
}

TEST_P(SentenceStageTest, DrainOfItsProcessorLosesNothing) {
  start_channel();
  run_into_sentence(3s);
  SimulatedNode& processor = get_processor(get_sentence_track());
  processor.process->service->start_drain([] {});
  run_for(24s);
  EXPECT_NE(&get_processor(get_sentence_track()), &processor);
  EXPECT_EQ(fallback_positions.size(), 0);
  finish_run();
}

TEST_P(SentenceStageTest, DeadProcessorIsReplacedAtOnceAndCostsAtMostOneSentence) {
  start_channel();
  run_into_sentence(2s);
  SimulatedCluster::cut_power(get_processor(get_sentence_track()));
  run_for(500ms);
  EXPECT_FALSE(fallback_positions.empty());
  run_for(24s);
  EXPECT_LE(fallback_positions.size(), 5s / 20ms);
  finish_run();
}

TEST_P(SentenceStageTest, PlayoutDelayHidesSentencesAndAFailover) {
  plan.workloads.front().request.playout_delay = 12s;
  start_channel();
  run_for(8s);
  run_into_sentence(3s);
  SimulatedCluster::cut_power(get_processor(get_sentence_track()));
  run_for(24s);
  EXPECT_EQ(fallback_positions.size(), 0);
  expect_live_viewer(300ms);
}

using DownstreamOfSentenceStageTest = SentenceStageTest;
INSTANTIATE_TEST_SUITE_P(Stages, DownstreamOfSentenceStageTest, testing::Values(SentenceCase{true, 0s}));

TEST_P(DownstreamOfSentenceStageTest, FailureAtTheEndOfASentenceLosesNothing) {
  start_channel();
  run_into_sentence(4950ms);
  ASSERT_NE(processor_names.at(translate_track), processor_names.at(denoise_track));
  SimulatedCluster::cut_power(get_processor(translate_track));
  run_for(16s);
  EXPECT_EQ(fallback_positions.size(), 0);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
