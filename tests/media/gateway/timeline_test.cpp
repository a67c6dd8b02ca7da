#include "media/gateway/timeline.h"

#include <gmock/gmock.h>

#include <random>

#include "known_issues/expected_failure.h"
#include "media/gateway/audio_clock.h"

namespace tracksplit {
namespace {

constexpr Duration stream_duration = 40s;

/// 300 seeds, or those that TIMELINE_SEEDS="FIRST END" names.
std::vector<uint64_t> list_seeds() {
  const char* range = std::getenv("TIMELINE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  uint64_t seed = 0;
  uint64_t end_seed = 300;
  if (range != nullptr) std::istringstream(range) >> seed >> end_seed;
  std::vector<uint64_t> seeds;
  while (seed < end_seed) seeds.push_back(seed++);
  return seeds;
}

struct Sample {
  Source source = Source::video;
  Duration capture_time{};
  Duration encoder_time{};
  Duration arrival_time{};
  /// The sum of the small steps forwards of both clocks so far. Each may stay, as a loss of both sources
  /// would.
  Duration common_step_sum{};
  Duration timeline_time{};
  /// For audio, after AudioClock.
  std::optional<Duration> output_time;
};

/// Returns the frames of a live encoder in the order of their arrival.
std::vector<Sample> capture_stream(int frame_rate, PerSource<Duration> delays = {}) {
  std::vector<Sample> samples;
  for (const Source source : all_sources) {
    for (int64_t index = 0;; ++index) {
      const Duration time =
          source == Source::video ? Duration(1s) * index / frame_rate : Duration(1s) * index * 1024 / 48'000;
      if (time > stream_duration) break;
      samples.push_back({source, time, time, time + delays[source]});
    }
  }
  std::ranges::stable_sort(samples, {}, &Sample::arrival_time);
  return samples;
}

/// Sends the samples with RTMP's timestamps, and fills in their output times. Returns the longest wait.
Duration run_timeline(std::vector<Sample>& samples) {
  std::deque<Sample*> packets;
  AudioClock audio_clock([&](std::optional<Duration> time) {
    packets.front()->output_time = time;
    packets.pop_front();
  });
  Duration now{};
  Duration max_wait{};
  auto next_sample = samples.begin();
  Timeline timeline([&](const MediaFrame& frame) {
    Sample& sample = *next_sample++;
    if (sample.capture_time > 1s) max_wait = std::max(max_wait, now - sample.arrival_time);
    sample.output_time = sample.timeline_time = frame.decode_time;
    if (frame.source == Source::video) return;
    packets.push_back(&sample);
    audio_clock.add_packet(frame.decode_time, 1024, 48'000);
  });
  TimestampUnwrapper unwrapper(32);
  unwrapper.unwrap(0);
  for (const Sample& sample : samples) {
    now = sample.arrival_time;
    const auto timestamp_ms =
        static_cast<uint32_t>(floor<std::chrono::milliseconds>(sample.encoder_time).count());
    timeline.add_frame({.source = sample.source, .decode_time = unwrapper.unwrap(timestamp_ms) * 1ms},
                       Instant(now));
  }
  timeline.flush();
  audio_clock.flush();
  return max_wait;
}

Duration wrap_step(Duration step) { return TimestampUnwrapper::extend_sign(step / 1ms, 32) * 1ms; }

/// Checks that no frame is lost, that no jump is left, and that both sources are shifted alike throughout.
testing::AssertionResult is_in_sync(std::vector<Sample> samples) {
  std::ranges::stable_sort(samples, {}, &Sample::capture_time);
  PerSource<std::optional<Duration>> shifts;
  Duration common_step_sum{};
  Duration remaining_step_sum{};
  PerSource<Duration> offsets;
  for (const Sample& sample : samples) {
    auto failure = testing::AssertionFailure() << "at capture_time_ms=" << sample.capture_time / 1ms << ": ";
    if (!sample.output_time) return failure << "a packet is lost";
    Duration shift = *sample.output_time - sample.capture_time - remaining_step_sum;
    const Duration common_step =
        sample.common_step_sum - std::exchange(common_step_sum, sample.common_step_sum);
    const Duration offset = sample.timeline_time - sample.encoder_time;
    if (abs(wrap_step(offset - std::exchange(offsets[sample.source], offset))) < common_step / 2) {
      remaining_step_sum += common_step;
      shift -= common_step;
    }
    const Duration step = shift - std::exchange(shifts[sample.source], shift).value_or(shift);
    if (abs(step) > 2 * max_skew) return failure << "step_ms=" << step / 1ms;
    const Duration skew = shifts.video.value_or(shift) - shifts.audio.value_or(shift);
    if (abs(skew) > max_skew) return failure << "skew_ms=" << skew / 1ms;
  }
  return testing::AssertionSuccess();
}

/// Adds `error` to at most `frame_count` frames from `start_time` on; to both sources without a `source`.
void shift_timestamps(std::vector<Sample>& samples, std::optional<Source> source, Duration start_time,
                      Duration error, size_t frame_count = SIZE_MAX) {
  for (Sample& sample : samples) {
    if (sample.capture_time < start_time || source.value_or(sample.source) != sample.source) continue;
    if (frame_count-- == 0) return;
    sample.encoder_time += error;
    const Duration step = wrap_step(error);
    if (!source && step > 0us && step < 500ms + max_skew) sample.common_step_sum += step;
  }
}

class FaultyEncoder {
 public:
  explicit FaultyEncoder(uint64_t seed) : random_(seed) {}

  std::vector<Sample> generate_stream() {
    std::vector<Sample> samples = draw_capture();
    // The last start wraps at 32 bits during the stream.
    shift_timestamps(samples, std::nullopt, 0s, draw_item<Duration>({0s, 3600s, 4'294'950s}));
    const Duration max_jitter = draw_item<Duration>({0ms, 0ms, 10ms, 30ms});
    for (Duration time = 2s; time < stream_duration - 4s; time += 3s) {
      add_fault(samples, time + draw_duration(0s, 1s), max_skew + max_jitter);
    }
    const Source jittered_source = draw_source();
    for (Sample& sample : samples) {
      if (sample.source == jittered_source) sample.encoder_time += draw_duration(0s, max_jitter);
    }
    delay_arrivals(samples);
    return samples;
  }

  /// Every timestamp is correct.
  std::vector<Sample> generate_lossy_stream() {
    std::vector<Sample> samples = draw_capture();
    for (Duration time{}; time < stream_duration; time += draw_duration(0s, 2s)) {
      const Duration end_time = time + draw_duration(0s, draw_item<Duration>({50ms, 500ms, 1500ms}));
      const auto is_lost = draw_item<PerSource<bool>>({{true, false}, {false, true}, {true, true}});
      std::erase_if(samples, [&](const Sample& sample) {
        return is_lost[sample.source] && sample.capture_time > time && sample.capture_time < end_time;
      });
    }
    // A transport stream packs several audio packets into one.
    const Duration packing = draw_item<Duration>({1us, 1us, 100ms, 300ms});
    for (Sample& sample : samples) {
      if (sample.source == Source::audio) sample.arrival_time += packing - sample.arrival_time % packing;
    }
    std::ranges::stable_sort(samples, {}, &Sample::arrival_time);
    delay_arrivals(samples);
    return samples;
  }

 private:
  std::vector<Sample> draw_capture() {
    PerSource<Duration> delays;
    const Source delayed_source = draw_source();
    delays[delayed_source] = draw_item<Duration>({0ms, 0ms, 50ms, 200ms});
    return capture_stream(draw_item({15, 25, 30, 60}), delays);
  }

  /// The connection stalls about once a second, and keeps the order.
  void delay_arrivals(std::vector<Sample>& samples) {
    const Duration max_stall = draw_item<Duration>({0ms, 30ms, 300ms});
    Duration stall_end_time{};
    for (Sample& sample : samples) {
      if (random_() % 80 == 0)
        stall_end_time = std::max(stall_end_time, sample.arrival_time + draw_duration(0s, max_stall));
      sample.arrival_time = std::max(sample.arrival_time, stall_end_time);
    }
  }

  void add_fault(std::vector<Sample>& samples, Duration time, Duration min_jump) {
    const Duration jump = draw_duration(min_jump, draw_item<Duration>({100ms, 500ms, 1s, 10s, 100'000s}));
    const int sign = draw_item({-1, 1});
    const Source source = draw_source();
    std::optional<Source> jumping_source;
    if (draw_item({false, true})) jumping_source = source;
    switch (draw_item({0, 1, 2, 3})) {
      case 0:
        return shift_timestamps(samples, source, time, sign * draw_duration(100ms, 600ms), 1);
      case 1:
        return shift_timestamps(samples, source, time, sign * jump, draw_item({1, 2, 4, 15}));
      case 2:
        return shift_timestamps(samples, jumping_source, time, sign * jump);
      default: {
        const auto first = std::ranges::find_if(samples, [&](const Sample& sample) {
          return sample.source == source && sample.capture_time >= time;
        });
        if (abs(wrap_step(first->encoder_time)) >= min_jump)
          shift_timestamps(samples, jumping_source, time, -first->encoder_time);
      }
    }
  }

  template <class Item>
  Item draw_item(std::initializer_list<Item> items) {
    return items.begin()[random_() % items.size()];
  }
  Source draw_source() { return draw_item({Source::video, Source::audio}); }
  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(random_() % ((max - min).count() + 1));
  }

  std::mt19937_64 random_;
};

TEST(Timeline, ASourceThatStartsDuringAPauseOfTheOtherIsInSync) {
  for (const Source late_source : all_sources) {
    for (const Duration clock_offset : {0s, -12s, 100s}) {
      std::vector<Sample> samples = capture_stream(30);
      std::erase_if(samples, [&](const Sample& sample) {
        return sample.source == late_source ? sample.capture_time < 12s
                                            : sample.capture_time > 2s && sample.capture_time < 14s;
      });
      for (Sample& sample : samples) sample.encoder_time += sample.source == late_source ? clock_offset : 0s;
      run_timeline(samples);
      EXPECT_TRUE(is_in_sync(samples)) << "clock_offset_s=" << clock_offset / 1s;
    }
  }
}

TEST(Timeline, ASourceThatStartsDuringAStallOfTheConnectionIsInSync) {
  std::vector<Sample> samples = capture_stream(30);
  std::erase_if(samples, [](const Sample& sample) {
    return sample.source == Source::audio && sample.capture_time < 2s;
  });
  for (Sample& sample : samples) {
    if (sample.capture_time > 2s) sample.arrival_time = std::max<Duration>(sample.arrival_time, 11s);
  }
  run_timeline(samples);
  EXPECT_TRUE(is_in_sync(samples));
}

TEST(TimelineTest, SourcesStayInSyncUnderRandomFaults) {
  for (const uint64_t seed : list_seeds()) {
    std::vector<Sample> samples = FaultyEncoder(seed).generate_stream();
    run_timeline(samples);
    EXPECT_TRUE(is_in_sync(samples)) << "seed=" << seed;
  }
}

TEST(TimelineTest, CorrectTimestampsStayUnderRandomLossesAndDelays) {
  for (const uint64_t seed : list_seeds()) {
    std::vector<Sample> samples = FaultyEncoder(seed).generate_lossy_stream();
    run_timeline(samples);
    const auto moved = std::ranges::find_if(
        samples, [](const Sample& sample) { return abs(sample.timeline_time - sample.capture_time) > 1ms; });
    EXPECT_EQ(moved, samples.end()) << "seed=" << seed << " capture_time_ms=" << moved->capture_time / 1ms;
  }
}

TEST(TimelineTest, FrequentLossesAreNotSmoothedLikeJitter) {
  std::vector<Sample> samples = FaultyEncoder(58526).generate_lossy_stream();
  run_timeline(samples);
  for (const Sample& sample : samples) ASSERT_LE(abs(sample.timeline_time - sample.capture_time), 1ms);
}

TEST(TimelineTest, SmallForwardStepBehindAMuxerThatSortsByTimestampLeavesNoSkew) {
  constexpr Duration step = 300ms;
  std::vector<Sample> samples = capture_stream(30);
  shift_timestamps(samples, Source::audio, 10s, step);
  for (Sample& sample : samples) sample.arrival_time = sample.encoder_time;
  std::ranges::stable_sort(samples, {}, &Sample::arrival_time);
  run_timeline(samples);
  PerSource<Duration> final_shifts;
  for (const Sample& sample : samples)
    final_shifts[sample.source] = sample.output_time.value() - sample.capture_time;
  const Duration skew = final_shifts.audio - final_shifts.video;
  EXPECT_KNOWN_ISSUE(abs(skew - step) <= max_skew) << "skew_ms=" << skew / 1ms << " remains";
  EXPECT_TRUE(is_in_sync(samples));
}

TEST(TimelineTest, StepThatCorrectsADriftStays) {
  for (const Source source : all_sources) {
    for (const int sign : {-1, 1}) {
      std::vector<Sample> samples = capture_stream(30);
      // The clock is off by 1%, and is set right every 9 s.
      for (Sample& sample : samples) {
        if (sample.source == source) sample.encoder_time += sign * (sample.capture_time % 9s) / 100;
      }
      run_timeline(samples);
      for (const Sample& sample : samples) ASSERT_LE(abs(sample.timeline_time - sample.encoder_time), 1ms);
    }
  }
}

TEST(TimelineTest, FramesThatAreSentTwiceShiftNothing) {
  for (const Source source : all_sources) {
    for (const Duration length : {1ms, 50ms, 200ms, 1000ms}) {
      SCOPED_TRACE(testing::Message()
                   << "is_video=" << (source == Source::video) << " length_ms=" << length / 1ms);
      const std::vector<Sample> originals = capture_stream(30);
      std::vector<Sample> samples;
      Duration next_time = 2s;
      for (const Sample& last : originals) {
        samples.push_back(last);
        if (last.source != source || last.capture_time < next_time || next_time > 37s) continue;
        next_time += 2s;
        for (const Sample& sample : originals) {
          const Duration age = last.capture_time - sample.capture_time;
          if (sample.source == source && age >= 0us && age < length)
            samples.emplace_back(sample).arrival_time = last.arrival_time;
        }
      }
      run_timeline(samples);
      for (const Sample& sample : samples) {
        if (sample.arrival_time != sample.capture_time || !sample.output_time) continue;
        ASSERT_LE(abs(*sample.output_time - sample.capture_time), max_skew) << sample.capture_time / 1ms;
      }
    }
  }
}

TEST(TimelineTest, FramesThatAnEncoderDropsToCatchUpLeaveAGap) {
  std::vector<Sample> samples = capture_stream(30);
  std::erase_if(samples, [](const Sample& sample) {
    return sample.source == Source::video && sample.capture_time >= 11s && sample.capture_time < 11'300ms;
  });
  for (Sample& sample : samples) {
    if (sample.source == Source::video && sample.capture_time > 5s && sample.capture_time < 11s)
      sample.arrival_time += (sample.capture_time - 5s) / 20;
  }
  std::ranges::stable_sort(samples, {}, &Sample::arrival_time);
  run_timeline(samples);
  for (const Sample& sample : samples) ASSERT_LE(abs(sample.timeline_time - sample.capture_time), 1ms);
}

TEST(TimelineTest, CheckDetectsAShiftedSource) {
  std::vector<Sample> samples = capture_stream(30);
  shift_timestamps(samples, Source::video, 5s, 45ms);
  for (Sample& sample : samples) sample.output_time = sample.encoder_time;
  EXPECT_FALSE(is_in_sync(samples));
}

TEST(TimelineTest, RegularFramesNeitherWaitNorMove) {
  std::vector<Sample> samples = capture_stream(30, {.video = 900ms});
  EXPECT_EQ(run_timeline(samples), 0us);
  for (const Sample& sample : samples) ASSERT_LE(abs(*sample.output_time - sample.capture_time), 1ms);
}

TEST(TimelineTest, OutlierAtAnyOfTheFirstFramesIsRemoved) {
  for (const Source source : all_sources) {
    for (const Duration start_time : {0ms, 1ms, 40ms, 4300ms}) {
      for (const Duration error : {700ms, 5000ms, 9'000'000ms, -9'000'000ms}) {
        std::vector<Sample> samples = capture_stream(30);
        shift_timestamps(samples, source, start_time, error, 1);
        run_timeline(samples);
        EXPECT_TRUE(is_in_sync(samples))
            << "start_time_ms=" << start_time / 1ms << " error_ms=" << error / 1ms;
      }
    }
  }
}

TEST(TimelineTest, WrongFirstTimestampDoesNotMakeTheTimelineNegative) {
  std::vector<Sample> samples = capture_stream(30);
  shift_timestamps(samples, std::nullopt, 0s, 3'000'000s);
  samples.front().encoder_time = 0s;
  run_timeline(samples);
  EXPECT_TRUE(is_in_sync(samples));
  for (const Sample& sample : samples) ASSERT_GE(sample.output_time, 0s);
}

TEST(TimelineTest, PauseOfOneOrBothSourcesKeepsItsLength) {
  for (const PerSource<bool> is_paused : {PerSource<bool>{true, false}, {false, true}, {true, true}}) {
    for (const Duration length : {100ms, 700ms, 20'000ms}) {
      std::vector<Sample> samples = capture_stream(30);
      std::erase_if(samples, [&](const Sample& sample) {
        return is_paused[sample.source] && sample.capture_time > 5s && sample.capture_time < 5s + length;
      });
      EXPECT_LE(run_timeline(samples), 50ms);
      for (const Sample& sample : samples) ASSERT_LE(abs(*sample.output_time - sample.capture_time), 1ms);
    }
  }
}

TEST(TimelineTest, PausedSourceFollowsAResetOfTheOther) {
  std::vector<Sample> samples = capture_stream(30);
  // Video resumes at the timestamp at which it paused.
  std::erase_if(samples, [](const Sample& sample) {
    return sample.source == Source::video && sample.capture_time >= 5s && sample.capture_time < 12s;
  });
  shift_timestamps(samples, std::nullopt, 7s, -7s);
  run_timeline(samples);
  EXPECT_TRUE(is_in_sync(samples));
}

TEST(TimelineTest, JitteredOrCoarseAudioTimestampsLeaveNoGap) {
  std::mt19937 random(1);
  const auto round_down = [](Duration step) { return [step](Duration time) { return time / step * step; }; };
  const std::function<Duration(Duration)> distortions[] = {
      [&](Duration time) { return time + Duration(random() % 30'000); },
      [&](Duration time) { return time + Duration(random() % 60'000) - 30ms; },
      round_down(40ms),
      round_down(100ms),
      round_down(250ms),
      round_down(500ms),
      round_down(1s)};
  for (const auto& distort : distortions) {
    SCOPED_TRACE(&distort - distortions);
    std::vector<Sample> samples = capture_stream(30);
    for (Sample& sample : samples) {
      if (sample.source == Source::audio) sample.encoder_time = distort(sample.capture_time);
    }
    run_timeline(samples);
    ASSERT_TRUE(is_in_sync(samples));
    std::optional<Duration> first_shift;
    for (const Sample& sample : samples) {
      if (sample.source == Source::video) continue;
      const Duration shift = *sample.output_time - sample.capture_time;
      if (!first_shift) first_shift = shift;
      ASSERT_LE(abs(shift - *first_shift), 1us);
    }
  }
}

TEST(TimelineTest, AudioFollowsADriftingClock) {
  for (const int drift_ppm : {-3000, 3000}) {
    std::vector<Sample> samples = capture_stream(30);
    for (Sample& sample : samples) sample.encoder_time += sample.capture_time * drift_ppm / 1'000'000;
    run_timeline(samples);
    EXPECT_TRUE(is_in_sync(samples));
  }
}

}  // namespace
}  // namespace tracksplit
