#include <gtest/gtest.h>
#include <sys/resource.h>

#include "bench/audience.h"
#include "bench/load_generator.h"
#include "bench/scenario_text.h"

namespace tracksplit::bench {
namespace {

TEST(ChannelModel, SendsDeclaredBitrateAndKeyframes) {
  const RunPlan plan(make_scenario());
  const ChannelModel& channel = plan.channels[0];
  ASSERT_EQ(channel.get_unit_count(Source::video), 180);
  ASSERT_EQ(channel.get_unit_count(Source::audio), 300);
  size_t size = 0;
  for (uint64_t frame = 0; frame < 180; ++frame) {
    size += channel.get_payload_size(Source::video, frame);
    EXPECT_EQ(channel.is_keyframe(frame), frame % 60 == 0);
  }
  EXPECT_NEAR(size, 6 * 2'500'000.0 / 8, 180);
  EXPECT_NEAR(channel.get_payload_size(Source::video, 0), 8 * channel.get_payload_size(Source::video, 1), 8);
  EXPECT_EQ(channel.get_payload_size(Source::audio, 0), 160);
}

TEST(ChannelModel, AlignsKeyframesToScenarioClock) {
  const RunPlan plan(make_scenario("start_s = 0.5\nkeyframes_aligned = true"));
  for (uint64_t frame = 0; frame < 165; ++frame)
    EXPECT_EQ(plan.channels[0].is_keyframe(frame), frame == 0 || frame % 60 == 45);
}

TEST(ChannelModel, AppliesDriftAndNegativeAudioLagToSendTimesOnly) {
  const RunPlan plan(make_scenario(
      "frame_rate = '30000/1001'\nclock_drift_ppm = 1000\naudio_send_lag_ms = -300\nfirst_timestamp_us = 9"));
  const ChannelModel& channel = plan.channels[0];
  EXPECT_EQ(channel.get_timestamp(Source::video, 30'000), SourceTime(1001s + 9us));
  EXPECT_NEAR(channel.get_due_time(Source::video, 30'000) / 1us, 1'000'300'000, 1);
  EXPECT_NEAR(channel.get_due_time(Source::audio, 50'050) / 1us, 1'000'000'000, 1);
}

TEST(ChannelModel, IdealReleaseEqualsSimulationFromFirstUnit) {
  const std::string bursts =
      "\njitter_ms = 70\nburst_delay_ms = 300\nburst_duration_ms = 100\nburst_mean_interval_s = 1\n";
  const RunPlan plan(make_scenario("send_jitter_ms = 90\n[work.video]" + bursts + "[work.denoise]" + bursts +
                                   "[work.translate]" + bursts));
  const ChannelModel& channel = plan.channels[0];
  const auto finish_stage = [&](Duration start, Stage stage, const SyntheticWork& work, Source source,
                                uint64_t sequence) {
    return start + work.cpu +
           compute_synthetic_delay(work, channel.get_track_key(stage, 2),
                                   channel.get_timestamp(source, sequence));
  };
  const WorkSpec& work = plan.scenario.work;
  Duration release{};
  Duration denoised{};
  uint64_t packet = 0;
  for (uint64_t frame = 0; frame < 179; ++frame) {
    release = std::max(release, finish_stage(channel.get_due_time(Source::video, frame), Stage::video,
                                             work.video, Source::video, frame));
    for (; channel.get_timestamp(Source::audio, packet) <
           channel.get_timestamp(Source::video, frame) + 16'666us;
         ++packet) {
      ASSERT_LE(channel.get_due_time(Source::audio, packet), channel.get_due_time(Source::audio, packet + 1));
      denoised = std::max(denoised, finish_stage(channel.get_due_time(Source::audio, packet), Stage::denoise,
                                                 work.denoise, Source::audio, packet));
      release =
          std::max(release, finish_stage(denoised, Stage::translate, work.translate, Source::audio, packet));
    }
    ASSERT_EQ(channel.compute_frame_times(frame, 2).ideal_release, release) << frame;
  }
}

TEST(RunPlan, RepeatsPublisherFaultsOnChannelsThatAreUp) {
  const RunPlan plan(make_scenario(
      "[[channels]]\ncount = 2\nramp_s = 0\n"
      "[[faults]]\nat_s = 1\naction = 'kill'\nrole = 'publisher'\ncount = 2\nrepeat_every_s = 2.5"));
  ASSERT_EQ(plan.faults.size(), 2);
  EXPECT_EQ(plan.faults[0].channels.size(), 2);
  EXPECT_EQ(plan.faults[1].channels.size(), 1);
  EXPECT_TRUE(std::ranges::all_of(plan.channels, &ChannelModel::is_abandoned));
}

TEST(LoadGenerator, RefusesMoreConcurrentConnectionsThanDescriptors) {
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit lowered{1000, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  const std::string groups =
      "[[viewers]]\ncount = 600\nstop_s = 3\n[[viewers]]\ncount = 600\nramp_s = 0\nstart_s = ";
  EXPECT_THROW(check_descriptor_limit(RunPlan(make_scenario(groups + "2")), {}), std::runtime_error);
  EXPECT_NO_THROW(check_descriptor_limit(RunPlan(make_scenario(groups + "2")), {.count = 2}));
  EXPECT_NO_THROW(check_descriptor_limit(RunPlan(make_scenario(groups + "4")), {}));
  EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
}

TEST(OutputPicker, FollowsWeightsAmongLiveChannels) {
  const RunPlan plan(make_scenario("[[channels]]\ncount = 3\n[[viewers]]\nlanguage_weights = [3, 0, 1]"));
  const OutputPicker picker(plan, plan.scenario.viewers[0]);
  SeededRandom random(1);
  std::array<int, 4> channel_counts{};
  std::array<int, 4> language_counts{};
  for (int draw = 0; draw < 13'000; ++draw) {
    ++channel_counts.at(*picker.pick_channel(random, [](uint32_t channel) { return channel != 0; }));
    ++language_counts.at(picker.pick_language(random, plan.channels[0]));
  }
  EXPECT_EQ(channel_counts[0], 0);
  EXPECT_NEAR(channel_counts[1], 6000, 200);
  EXPECT_NEAR(channel_counts[3], 3000, 200);
  EXPECT_NEAR(language_counts[0], 9750, 200);
  EXPECT_EQ(language_counts[1] + language_counts[3], 0);
  EXPECT_EQ(picker.pick_channel(random, [](uint32_t) { return false; }), std::nullopt);
}

}  // namespace
}  // namespace tracksplit::bench
