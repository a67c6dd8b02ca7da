#include "media/recording/export_host.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <random>

#include "adapters/directory/export_revocation.h"
#include "base/net/loop_thread.h"
#include "media/recording/pusher.h"
#include "media/recording/recorder.h"

namespace tracksplit {
namespace {

/// A pusher that wakes from a pause learns within this time that it has lost its lease.
constexpr Duration min_retry_delay = 500ms;
constexpr Duration max_retry_delay = 2s;

}  // namespace

class ExportHost::Export {
 public:
  Export(ExportLease lease, const ObjectStores& stores, const ExportHostOptions& options)
      : lease_(std::move(lease)),
        status_{.key = lease_.key, .epoch = lease_.epoch},
        thread_([this, &stores, &options](const std::stop_token& stop_token) {
          pthread_setname_np(pthread_self(), "export");
          LoopThread::lower_thread_priority();
          run_attempts(
              {lease_, stores, options.connect, stop_token, std::bind_front(&Export::record_progress, this)},
              options.push_ca_file);
          has_returned_ = true;
        }) {}

  const ExportLease& get_lease() const { return lease_; }
  ExportStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }
  void request_stop() { thread_.request_stop(); }
  bool has_returned() const { return has_returned_; }

 private:
  void run_attempts(const ExportContext& context, const std::string& push_ca_file) {
    std::optional<Recorder> recorder;
    if (const auto* task = std::get_if<RecordTask>(&lease_.task)) recorder.emplace(context, *task);
    while (!context.stop_token.stop_requested()) {
      try {
        if (recorder) recorder->run_attempt();
        if (const auto* task = std::get_if<PushTask>(&lease_.task)) push_output(context, *task, push_ca_file);
        if (const auto* task = std::get_if<DeleteTask>(&lease_.task))
          context.stores.get_store(task->location.store).remove_directory(task->location.directory);
        return set_state(ExportState::finished);
      } catch (const FencedError& error) {
        return set_state(ExportState::fenced, error.get_epoch());
      } catch (const std::runtime_error& error) {
        if (!context.stop_token.stop_requested()) wait_for_retry(error.what(), context.stop_token);
      }
    }
  }

  void record_progress(const RecordingSummary& summary) {
    const std::lock_guard lock(mutex_);
    status_ = {.key = lease_.key, .epoch = lease_.epoch, .state = ExportState::running, .recording = summary};
  }

  void set_state(ExportState state, uint64_t fencing_epoch = 0) {
    const std::lock_guard lock(mutex_);
    status_.state = state;
    status_.fencing_epoch = fencing_epoch;
  }

  void wait_for_retry(const std::string& error, const std::stop_token& stop_token) {
    if (std::exchange(logged_error_, error) != error) {
      spdlog::warn("an export has failed, and is retried: channel={:?} output={:?} error={:?}",
                   lease_.channel, lease_.key.output, error);
    }
    std::unique_lock lock(mutex_);
    const bool is_repeated = std::exchange(status_.state, ExportState::retrying) == ExportState::retrying;
    status_.error = error;
    // The exports of a failed store must not return at the same moment.
    const Duration max_delay = is_repeated ? max_retry_delay : 2 * min_retry_delay;
    const Duration delay = min_retry_delay + Duration(std::random_device()()) % (max_delay - min_retry_delay);
    std::condition_variable_any().wait_for(lock, stop_token, delay, [] { return false; });
  }

  const ExportLease lease_;
  mutable std::mutex mutex_;
  ExportStatus status_;
  std::string logged_error_;
  std::atomic<bool> has_returned_ = false;
  std::jthread thread_;
};

ExportHost::ExportHost(Runtime& runtime, const Directory& directory, const ObjectStores& stores,
                       ExportHostOptions options)
    : directory_(directory),
      stores_(stores),
      options_(std::move(options)),
      report_timer_(runtime, export_report_interval, [this] { send_report(); }) {}

ExportHost::~ExportHost() { assign_exports({}); }

void ExportHost::assign_exports(const AssignExports& assignment) {
  auto previous = std::exchange(exports_, {});
  for (const ExportLease& lease : assignment.leases) {
    const auto running = previous.find(lease.key);
    if (running != previous.end() && running->second->get_lease() == lease) {
      exports_.insert(previous.extract(running));
    } else if (!exports_.contains(lease.key)) {
      exports_.emplace(lease.key, std::make_unique<Export>(lease, stores_, options_));
    }
  }
  for (auto& [key, stopped] : previous) stopped_exports_.emplace_back(std::move(stopped))->request_stop();
}

// A store fences an earlier recorder, but an RTMP server cannot tell which of two pushers is the current one.
void ExportHost::stop_pushes() {
  AssignExports remaining;
  for (const auto& [key, running] : exports_) {
    const ExportLease& lease = running->get_lease();
    if (std::holds_alternative<PushTask>(lease.task)) {
      spdlog::warn("a push stops, because this edge has lost its lease: channel={:?} output={:?}",
                   lease.channel, key.output);
    } else {
      remaining.leases.push_back(lease);
    }
  }
  assign_exports(remaining);
}

void ExportHost::send_report() {
  if (are_export_leases_revoked(directory_)) stop_pushes();
  stopped_exports_.remove_if([](const std::unique_ptr<Export>& stopped) { return stopped->has_returned(); });
  if (exports_.empty()) return;
  ReportExports report;
  for (const auto& [key, running] : exports_) report.statuses.push_back(running->get_status());
  options_.send_report(report);
}

}  // namespace tracksplit
