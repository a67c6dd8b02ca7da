// Measures one processor's overhead per unit without a cluster. A second thread plays the mergers, over
// loopback, and its processor time is not counted.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "adapters/links/link_pool.h"
#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_work.h"
#include "base/core/checksum.h"
#include "base/net/event_loop.h"
#include "processor_load/self_directory.h"
#include "protocol/peer/lease_messages.h"
#include "roles/processor/processor.h"
#include "roles/processor/thread_pool.h"

namespace tracksplit {
namespace {

constexpr Duration warm_up_time = 1s;
constexpr size_t merger_count = 3;

struct LoadOptions {
  uint64_t track_count = 1200;
  int64_t unit_interval_us = 20'000;
  size_t payload_size = 160;
  int64_t cpu_us = 5;
  int64_t delay_us = 20'000;
  int64_t send_interval_us = 333;
  int64_t duration_s = 3;
};

double read_cpu_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

/// Must be called on the load generator's thread.
double read_processor_cpu_us() {
  return read_cpu_us(CLOCK_PROCESS_CPUTIME_ID) - read_cpu_us(CLOCK_THREAD_CPUTIME_ID);
}

/// Sends the tracks' units in turn, evenly spaced; each send carries the due units of one merger.
class LoadGenerator {
 public:
  LoadGenerator(const LoadOptions& options, const std::string& address)
      : options_(options), payload_(generate_payload(1, options.payload_size)) {
    const StageConfig stage =
        make_synthetic_stage_config({.cpu = options.cpu_us * 1us, .delay = options.delay_us * 1us});
    for (size_t index = 0; index < merger_count; ++index) {
      pools_.push_back(std::make_unique<LinkPool>(
          loop_, Hello{.node = NodeId{2 + index}, .role = Role::merger},
          LinkPool::Handlers{.on_frame = [this](Link&, const Frame& frame) { handle_frame(frame); },
                             .on_up = [](Link&) {},
                             .on_down = [](Link&, LinkLoss) {}}));
      links_.push_back(&pools_.back()->dial_peer(processor_id, address));
    }
    for (uint64_t track = 0; track < options.track_count; ++track) {
      links_[track % merger_count]->send(
          OfferLease{.lease = {.channel = ChannelId{track}}, .track = {.stage = stage}});
    }
  }

  void run_and_report() {
    start_time_ = loop_.now();
    const PeriodicTimer send_timer(loop_, options_.send_interval_us * 1us, [this] { send_due_units(); });
    run_for(warm_up_time);
    added_delays_.clear();
    const double start_cpu_us = read_processor_cpu_us();
    run_for(options_.duration_s * 1s);
    const double cpu_us = read_processor_cpu_us() - start_cpu_us;
    if (added_delays_.empty()) throw std::runtime_error("the processor returned no result");
    std::ranges::sort(added_delays_);
    const size_t count = added_delays_.size();
    fmt::print("units_per_s={} overhead_us={:.2f} added_delay_p50_us={} added_delay_p99_us={}\n",
               count / options_.duration_s, cpu_us / count - options_.cpu_us,
               added_delays_[count / 2].count(), added_delays_[count * 99 / 100].count());
  }

 private:
  void run_for(Duration duration) {
    const PeriodicTimer stop_timer(loop_, duration, [this] { loop_.stop(); });
    loop_.run();
  }

  void send_due_units() {
    const size_t merger = send_count_++ % merger_count;
    const uint64_t due_count =
        (loop_.now() - start_time_) * options_.track_count / (options_.unit_interval_us * 1us);
    send_times_.resize(due_count);
    for (uint64_t& index = next_indexes_[merger]; index < due_count; ++index) {
      const uint64_t track = index % options_.track_count;
      if (track % merger_count != merger) continue;
      send_times_[index] = loop_.now();
      links_[merger]->send(Work{.lease = {.channel = ChannelId{track}},
                                .position = Position{index / options_.track_count},
                                .committed_end = Position{index / options_.track_count},
                                .unit = {.checksum = checksum_, .payload = payload_}});
    }
  }

  void handle_frame(const Frame& frame) {
    dispatch_frame<LeaseRefused>(
        frame, [](const LeaseRefused& refused) { throw std::runtime_error(refused.reason); });
    dispatch_frame<WorkResult>(frame, [this](const WorkResult& result) {
      const Instant send_time =
          send_times_[to_integer(result.position) * options_.track_count + to_integer(result.lease.channel)];
      added_delays_.push_back(loop_.now() - send_time - (options_.cpu_us + options_.delay_us) * 1us);
    });
  }

  const LoadOptions options_;
  const Bytes payload_;
  const uint32_t checksum_ = compute_checksum(payload_);
  EventLoop loop_;
  std::vector<std::unique_ptr<LinkPool>> pools_;
  std::vector<Link*> links_;
  Instant start_time_;
  size_t send_count_ = 0;
  std::array<uint64_t, merger_count> next_indexes_{};
  std::vector<Instant> send_times_;
  std::vector<Duration> added_delays_;
};

void measure_processor(const LoadOptions& load_options, const ThreadPoolOptions& pool_options,
                       Duration batch_interval) {
  EventLoop loop({.batch_interval = batch_interval, .min_batch_event_count = 0});
  SelfDirectory directory;
  ThreadPool pool(loop, pool_options);
  const Processor processor(loop, directory, pool, {});
  LoadGenerator generator(load_options, directory.find_node(processor_id)->peer_address);
  const std::jthread processor_thread([&loop](const std::stop_token& stop) {
    const std::stop_callback stop_loop(stop, [&loop] { loop.stop(); });
    loop.run();
  });
  generator.run_and_report();
}

}  // namespace
}  // namespace tracksplit

int main(int argc, char** argv) {
  using namespace tracksplit;
  LoadOptions load;
  ThreadPoolOptions pool{.thread_count = 32};
  int64_t completion_interval_us = pool.completion_interval.count();
  int64_t inline_budget_us = pool.inline_budget.count();
  int64_t batch_interval_us = 0;
  CLI::App app("Measure a processor's overhead per unit");
  app.option_defaults()->always_capture_default();
  app.add_option("--tracks", load.track_count)->check(CLI::Range(1, 100'000));
  app.add_option("--unit-interval-us", load.unit_interval_us)->check(CLI::Range(1000, 1'000'000));
  app.add_option("--payload-size", load.payload_size)->check(CLI::Range(size_t{0}, max_payload_size));
  app.add_option("--cpu-us", load.cpu_us)->check(CLI::NonNegativeNumber);
  app.add_option("--delay-us", load.delay_us)->check(CLI::NonNegativeNumber);
  app.add_option("--send-interval-us", load.send_interval_us)->check(CLI::PositiveNumber);
  app.add_option("--duration-s", load.duration_s)->check(CLI::Range(1, 60));
  app.add_option("--threads", pool.thread_count)->check(CLI::Range(1, 1024));
  app.add_option("--completion-interval-us", completion_interval_us)->check(CLI::PositiveNumber);
  app.add_option("--inline-budget-us", inline_budget_us)->check(CLI::NonNegativeNumber);
  app.add_option("--batch-interval-us", batch_interval_us)->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  pool.completion_interval = completion_interval_us * 1us;
  pool.inline_budget = inline_budget_us * 1us;
  try {
    measure_processor(load, pool, batch_interval_us * 1us);
  } catch (const std::exception& error) {
    fmt::print(stderr, "processor_load: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
