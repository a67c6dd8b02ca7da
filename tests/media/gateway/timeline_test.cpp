#include "media/gateway/timeline.h"

#include <gmock/gmock.h>

#include <random>

#include "media/gateway/audio_clock.h"

namespace tracksplit {
namespace {

constexpr Duration stream_duration = 40s;
/// A smaller lasting step may be a loss, or the encoder's own offset between its sources.
constexpr Duration min_clear_jump = 700ms;

struct Sample {
  Source source = Source::video;
  Duration capture_time{};
  Duration encoder_time{};
  Duration arrival_time{};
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
    sample.output_time = frame.decode_time;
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

/// Checks that no frame is lost, that no jump is left, and that both sources are shifted alike throughout.
testing::AssertionResult is_in_sync(std::vector<Sample> samples) {
  std::ranges::stable_sort(samples, {}, &Sample::capture_time);
  PerSource<std::optional<Duration>> shifts;
  for (const Sample& sample : samples) {
    auto failure = testing::AssertionFailure() << "at capture_time_ms=" << sample.capture_time / 1ms << ": ";
    if (!sample.output_time) return failure << "a packet is lost";
    const Duration shift = *sample.output_time - sample.capture_time;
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
  }
}

Duration get_wrapped_distance(Duration step) {
  return abs(TimestampUnwrapper::extend_sign(step / 1ms, 32) * 1ms);
}

class FaultyEncoder {
 public:
  explicit FaultyEncoder(uint64_t seed) : random_(seed) {}

  std::vector<Sample> generate_stream() {
    PerSource<Duration> delays;
    const Source delayed_source = draw_source();
    delays[delayed_source] = draw_item<Duration>({0ms, 0ms, 50ms, 200ms});
    std::vector<Sample> samples = capture_stream(draw_item({15, 25, 30, 60}), delays);
    // The last start wraps at 32 bits during the stream.
    shift_timestamps(samples, std::nullopt, 0s, draw_item<Duration>({0s, 3600s, 4'294'950s}));
    const Duration max_jitter = draw_item<Duration>({0ms, 0ms, 10ms, 30ms});
    for (Duration time = 2s; time < stream_duration - 4s; time += 3s) {
      add_fault(samples, time + draw_duration(0s, 1s), max_jitter == 0us);
    }
    const Source jittered_source = draw_source();
    for (Sample& sample : samples) {
      if (sample.source == jittered_source) sample.encoder_time += draw_duration(0s, max_jitter);
    }
    return samples;
  }

 private:
  // Only the timestamps around a jump of one clock measure it, so with jitter each such jump adds an error.
  void add_fault(std::vector<Sample>& samples, Duration time, bool allows_single_jumps) {
    const Duration jump = draw_duration(min_clear_jump, draw_item<Duration>({1s, 10s, 100'000s}));
    const int sign = draw_item({-1, 1});
    const Source source = draw_source();
    std::optional<Source> jumping_source;
    if (allows_single_jumps && draw_item({false, true})) jumping_source = source;
    switch (draw_item({0, 1, 2, 3})) {
      case 0:
        return shift_timestamps(samples, source, time, sign * draw_duration(100ms, 600ms), 1);
      case 1:
        return shift_timestamps(samples, source, time, sign * jump,
                                draw_item({1, 2, 4, allows_single_jumps ? 15 : 1}));
      case 2:
        return shift_timestamps(samples, jumping_source, time, sign * jump);
      default: {
        const auto first = std::ranges::find_if(samples, [&](const Sample& sample) {
          return sample.source == source && sample.capture_time >= time;
        });
        if (get_wrapped_distance(first->encoder_time) >= min_clear_jump)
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

/// Two faults can add up to less than a clear jump.
bool has_ambiguous_clocks(const std::vector<Sample>& samples) {
  PerSource<Duration> errors;
  Duration last_clear_time{};
  for (const Sample& sample : samples) {
    errors[sample.source] = sample.encoder_time - sample.capture_time;
    const Duration difference = get_wrapped_distance(errors.video - errors.audio);
    if (difference <= max_skew || difference >= min_clear_jump) last_clear_time = sample.arrival_time;
    if (sample.arrival_time - last_clear_time > 100ms) return true;
  }
  return false;
}

TEST(TimelineTest, SourcesStayInSyncUnderRandomFaults) {
  constexpr uint64_t seed_count = 300;
  uint64_t checked_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    std::vector<Sample> samples = FaultyEncoder(seed).generate_stream();
    if (has_ambiguous_clocks(samples)) continue;
    ++checked_count;
    run_timeline(samples);
    EXPECT_TRUE(is_in_sync(samples)) << "seed=" << seed;
  }
  EXPECT_GT(checked_count, seed_count * 8 / 10);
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
