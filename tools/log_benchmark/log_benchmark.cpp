// Measures one write-ahead log under the traffic of a merger: commit latency, CPU time, restart time and the
// speed of reading a replica back. See docs/internals/storage.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "adapters/storage/write_ahead_log.h"
#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"

namespace tracksplit {
namespace {

struct Workload {
  size_t replica_count = 250;
  size_t video_size = 10'000;
  size_t audio_size = 160;
  int duration_s = 6;
  int retention_s = 4;
};

double read_clock_s(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

/// Each replica gets 60 video entries a second, appended singly, and 350 audio entries, appended in twos.
class LoadGenerator {
 public:
  LoadGenerator(EventLoop& loop, WriteAheadLog& log, const Workload& workload)
      : loop_(loop), log_(log), workload_(workload), last_indexes_(workload.replica_count) {
    const auto make_entry = [](size_t size) {
      return LogEntry{Term{1}, DecisionRecord{.payload = Bytes::copy_from(std::string(size, 'x'))}};
    };
    video_entries_.assign(1, make_entry(workload.video_size));
    audio_entries_.assign(2, make_entry(workload.audio_size));
    for (size_t replica = 0; replica < workload.replica_count; ++replica) {
      log_.reset_replica(ChannelId{replica + 1}, {}, {});
    }
    log_.set_sync_handler([this] { record_latencies(); });
  }

  void run_for(Duration duration) {
    latencies_s_.clear();
    append_time_s_ = 0;
    const uint64_t first_entry_count = entry_count_;
    const WriteAheadLogStatistics before = log_.get_statistics();
    const double start_disk_cpu_s = read_disk_thread_cpu_s();
    const Instant end_time = loop_.now() + duration;
    const PeriodicTimer timer(loop_, 250us,
                              [&] { loop_.now() < end_time ? append_due_entries() : loop_.stop(); });
    loop_.run();

    const WriteAheadLogStatistics after = log_.get_statistics();
    const double duration_s = std::chrono::duration<double>(duration).count();
    const auto sync_count = static_cast<double>(after.sync_count - before.sync_count);
    std::ranges::sort(latencies_s_);
    const auto get_quantile_ms = [&](double quantile) {
      return 1e3 *
             latencies_s_.at(static_cast<size_t>(quantile * static_cast<double>(latencies_s_.size() - 1)));
    };
    fmt::print(
        "mb_per_s={:.0f} entries_per_s={:.0f} syncs_per_s={:.0f} commit_ms={:.2f} latency_p50_ms={:.2f} "
        "latency_p99_ms={:.2f} append_cores={:.3f} disk_thread_cores={:.3f} disk_mb={}\n",
        (after.synced_size - before.synced_size) / 1e6 / duration_s,
        (entry_count_ - first_entry_count) / duration_s, sync_count / duration_s,
        (after.commit_time - before.commit_time).count() / 1e3 / sync_count, get_quantile_ms(0.5),
        get_quantile_ms(0.99), append_time_s_ / duration_s,
        (read_disk_thread_cpu_s() - start_disk_cpu_s) / duration_s, after.disk_size >> 20);
  }

 private:
  static constexpr uint64_t appends_per_second = 60 + 175;

  static double read_disk_thread_cpu_s() {
    return read_clock_s(CLOCK_PROCESS_CPUTIME_ID) - read_clock_s(CLOCK_THREAD_CPUTIME_ID);
  }

  void append_due_entries() {
    const double start_cpu_s = read_clock_s(CLOCK_THREAD_CPUTIME_ID);
    const double now_s = read_clock_s(CLOCK_MONOTONIC);
    const double rate = static_cast<double>(appends_per_second * workload_.replica_count);
    const double oldest_due_time_s = start_time_s_ + append_count_ / rate;
    WriteTicket ticket = 0;
    for (; start_time_s_ + append_count_ / rate < now_s; ++append_count_) {
      const size_t replica = random_() % workload_.replica_count;
      const auto& entries = random_() % appends_per_second < 60 ? video_entries_ : audio_entries_;
      LogIndex& last_index = last_indexes_[replica];
      ticket = log_.append(ChannelId{replica + 1}, last_index + 1, encode_entries(entries));
      last_index += entries.size();
      entry_count_ += entries.size();
      const uint64_t retained_count = 410 * workload_.retention_s;
      if (to_integer(last_index) > retained_count && to_integer(last_index) % 410 < entries.size()) {
        log_.write_state(ChannelId{replica + 1}, {.base = {{Term{1}, last_index - retained_count}}});
      }
    }
    if (ticket != 0) pending_writes_.emplace_back(ticket, oldest_due_time_s);
    append_time_s_ += read_clock_s(CLOCK_THREAD_CPUTIME_ID) - start_cpu_s;
  }

  void record_latencies() {
    const double now_s = read_clock_s(CLOCK_MONOTONIC);
    while (!pending_writes_.empty() && pending_writes_.front().first <= log_.get_synced_ticket()) {
      latencies_s_.push_back(now_s - pending_writes_.front().second);
      pending_writes_.pop_front();
    }
  }

  EventLoop& loop_;
  WriteAheadLog& log_;
  const Workload workload_;
  const double start_time_s_ = read_clock_s(CLOCK_MONOTONIC);
  std::minstd_rand random_;
  std::vector<LogEntry> video_entries_;
  std::vector<LogEntry> audio_entries_;
  std::vector<LogIndex> last_indexes_;
  uint64_t append_count_ = 0;
  uint64_t entry_count_ = 0;
  double append_time_s_ = 0;
  std::deque<std::pair<WriteTicket, double>> pending_writes_;
  std::vector<double> latencies_s_;
};

void measure_restart_and_reads(EventLoop& loop, const WriteAheadLogOptions& options) {
  double start_time_s = read_clock_s(CLOCK_MONOTONIC);
  WriteAheadLog log(loop, options);
  fmt::print("restart_s={:.2f} disk_mb={}", read_clock_s(CLOCK_MONOTONIC) - start_time_s,
             log.get_statistics().disk_size >> 20);

  const std::vector<StoredReplica> replicas = log.take_stored_replicas();
  start_time_s = read_clock_s(CLOCK_MONOTONIC);
  size_t entry_count = 0;
  for (const StoredReplica& replica : replicas) {
    for (LogIndex index = replica.state.base.last_removed.index + 1; index <= replica.last_index;) {
      log.read(replica.channel, index, 512 << 10, ReadPriority::urgent,
               [&](const std::vector<LogEntry>& entries) {
                 if (entries.empty()) throw std::runtime_error(fmt::format("entry {} is unreadable", index));
                 index += entries.size();
                 entry_count += entries.size();
                 loop.stop();
               });
      loop.run();
    }
  }
  fmt::print(" read_entries_per_s={:.0f}\n", entry_count / (read_clock_s(CLOCK_MONOTONIC) - start_time_s));
}

}  // namespace
}  // namespace tracksplit

int main(int argc, char** argv) {
  using namespace tracksplit;
  Workload workload;
  WriteAheadLogOptions options;
  int64_t commit_interval_us = options.min_commit_interval.count();
  CLI::App app("Measures the write-ahead log in a temporary directory under $TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.add_option("--replicas", workload.replica_count)->check(CLI::Range(1, 100'000));
  app.add_option("--video-size", workload.video_size, "Payload bytes")->check(CLI::Range(0, 1'000'000));
  app.add_option("--audio-size", workload.audio_size, "Payload bytes")->check(CLI::Range(0, 1'000'000));
  app.add_option("--duration-s", workload.duration_s)->check(CLI::Range(1, 3600));
  app.add_option("--retention-s", workload.retention_s)->check(CLI::Range(1, 3600));
  app.add_option("--commit-interval-us", commit_interval_us)->check(CLI::Range(0, 100'000));
  CLI11_PARSE(app, argc, argv);

  const TemporaryDirectory directory;
  options.directory = directory.get_path();
  options.min_commit_interval = Duration(commit_interval_us);
  EventLoop loop;
  {
    WriteAheadLog log(loop, options);
    LoadGenerator generator(loop, log, workload);
    fmt::print("growing: ");
    generator.run_for((workload.retention_s + 2) * 1s);
    fmt::print("recycling: ");
    generator.run_for(workload.duration_s * 1s);
  }
  measure_restart_and_reads(loop, options);
}
