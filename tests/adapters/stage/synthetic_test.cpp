#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "adapters/stage/synthetic_cpu.h"
#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_work.h"
#include "base/core/checksum.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

TEST(SyntheticPayload, StreamingFunctionsAgreeWithTheGeneratedPayload) {
  const Bytes longest = generate_payload(5, 20'000);
  for (const size_t size : {0, 1, 31, 32, 33, 8191, 8192, 8193, 20'000}) {
    const Bytes payload = generate_payload(5, size);
    EXPECT_EQ(payload, longest.slice(0, size));
    EXPECT_TRUE(matches_keystream(5, payload));
    EXPECT_EQ(compute_keystream_checksum(5, size), compute_checksum(payload));
  }
}

TEST(SyntheticPayload, AnyChangedByteIsDetected) {
  for (const size_t index : {0, 8191, 8192, 19'999}) {
    Bytes payload = generate_payload(5, 20'000);
    payload.get_writable_data()[index] ^= 1;
    EXPECT_FALSE(matches_keystream(5, payload)) << index;
  }
  EXPECT_FALSE(matches_keystream(6, generate_payload(5, 8)));
}

TEST(SyntheticPayload, KeysDependOnEveryArgument) {
  const std::vector keys{derive_source_key(1, "a", Source::video, 0),
                         derive_source_key(2, "a", Source::video, 0),
                         derive_source_key(1, "b", Source::video, 0),
                         derive_source_key(1, "a", Source::audio, 0),
                         derive_source_key(1, "a", Source::video, 1),
                         derive_track_key(1, "ab", "c"),
                         derive_track_key(1, "a", "bc"),
                         derive_track_key(2, "a", "bc"),
                         derive_result_key(1, {Term{1}, 2}, 3),
                         derive_result_key(1, {Term{2}, 1}, 3),
                         derive_result_key(1, {Term{1}, 2}, 4),
                         derive_result_key(2, {Term{1}, 2}, 3)};
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), keys.size());
  EXPECT_NE(advance_decoder_state(1, false, 9), advance_decoder_state(2, false, 9));
  EXPECT_EQ(advance_decoder_state(1, true, 9), advance_decoder_state(2, true, 9));
}

TEST(SyntheticWork, ConfigCarriesEveryParameter) {
  const SyntheticWork work{UINT64_MAX, 1us, 20us, 300us, 4ms, 5ms, 6s, 7us};
  const StageConfig config = make_synthetic_stage_config(work);
  EXPECT_EQ(parse_synthetic_work(config.parameters), work);
  EXPECT_EQ(config.cpu_per_unit, 1us);
  EXPECT_EQ(config.max_latency, 4321us);
}

TEST(SyntheticWork, InvalidParametersAreNamed) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[", "not a JSON object"},
      {R"({"cpu": 1})", "unknown synthetic stage parameter \"cpu\""},
      {R"({"cpu_us": -1})", "cpu_us"},
      {R"({"delay_us": 1e30})", "delay_us"},
      {R"({"seed": "x"})", "seed"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_synthetic_work(test_case.first); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(test_case.second)));
  }
}

TEST(SyntheticWork, JitterIsUniformWithinItsBound) {
  const SyntheticWork work{.delay = 20ms, .jitter = 10ms};
  std::array<int, 10> histogram{};
  for (int index = 0; index < 100'000; ++index) {
    const Duration delay = compute_synthetic_delay(work, 3, SourceTime(index * 20ms));
    ++histogram.at((delay - 20ms) / 1ms);
  }
  EXPECT_THAT(histogram, testing::Each(testing::AllOf(testing::Gt(9'500), testing::Lt(10'500))));
}

TEST(SyntheticWork, BurstsHaveTheirDurationAndExponentialGaps) {
  const SyntheticWork work{.burst_delay = 70ms, .burst_duration = 200ms, .burst_mean_interval = 2s};
  constexpr Duration step = 10ms;
  std::vector<Duration> runs{0us};
  bool is_in_burst = false;
  for (SourceTime time(-10'000s); time < SourceTime(10'000s); time += step) {
    if (std::exchange(is_in_burst, compute_synthetic_delay(work, 3, time) == 70ms) != is_in_burst)
      runs.push_back(0us);
    runs.back() += step;
  }
  std::chrono::duration<double> total_gap{};
  double gap_count = 0;
  double long_gap_count = 0;
  for (size_t index = 2; index + 2 < runs.size(); index += 2) {
    ASSERT_GE(runs[index + 1], 200ms);
    total_gap += runs[index];
    long_gap_count += runs[index] > 2s ? 1 : 0;
    ++gap_count;
  }
  EXPECT_NEAR(total_gap.count() / gap_count, 2, 0.1);
  EXPECT_NEAR(long_gap_count / gap_count, 0.368, 0.03);
}

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

TEST(SyntheticCpu, ReportedTimeIsRealProcessorTime) {
  const std::atomic<bool> is_cancelled = false;
  const auto start_time = get_thread_cpu_time();
  std::chrono::nanoseconds spent{};
  for (int index = 0; index < 50'000; ++index) spent += spend_cpu(1us, is_cancelled);
  EXPECT_NEAR(spent / 1us, 50'000, 10);
  EXPECT_GE(get_thread_cpu_time() - start_time, spent * 0.9);
}

TEST(SyntheticCpu, CancellationEndsTheWork) {
  const std::atomic<bool> is_cancelled = true;
  EXPECT_EQ(spend_cpu(1h, is_cancelled), 0ns);
}

TEST(SyntheticCpuDeathTest, SlowdownFollowsTheFile) {
  // A fresh process, because the file is mapped once.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto check_slowdown = [] {
    const std::string path = testing::TempDir() + "slowdown-" + std::to_string(getpid());
    std::ofstream file(path, std::ios::binary);
    const auto write_factor = [&](double factor) {
      const WorkSlowdown slowdown{factor, 0};
      file.seekp(0).write(reinterpret_cast<const char*>(&slowdown), sizeof slowdown).flush();
    };
    write_factor(0);
    setenv(slowdown_file_variable, path.c_str(), 1);
    const double initial_factor = get_slowdown_factor();
    write_factor(2.5);
    std::filesystem::remove(path);
    std::_Exit(initial_factor == 1 && get_slowdown_factor() == 2.5 ? 0 : 1);
  };
  EXPECT_EXIT(check_slowdown(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tracksplit
