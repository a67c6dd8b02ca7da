#include "faults/fault_injector.h"

#include <condition_variable>
#include <future>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "faults/fault_actions.h"
#include "faults/fault_plan.h"
#include "faults/target_selection.h"

namespace tracksplit {
namespace {

constexpr Duration status_timeout = 500ms;

Instant get_time() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

struct Occurrence {
  Instant time;
  size_t spec_index = 0;
  size_t index = 0;
  Snapshots snapshots;
  /// Guarded by the injector's mutex.
  bool has_snapshots = false;
  std::string snapshot_error;
  bool has_started = false;
  /// Set while the fault is active.
  std::function<bool()> check_effect;
  bool had_effect = false;
};

}  // namespace

/// One thread starts the faults in order, so that each selects among the nodes that the earlier ones left.
/// Ends and snapshots have their own threads, so that a slow one delays nothing else.
class FaultInjector::Impl {
 public:
  Impl(std::vector<FaultSpec> fault_specs, uint64_t seed, uint64_t merger_disk_size)
      : specs(std::move(fault_specs)), actions(specs, merger_disk_size), random_(seed) {}

  void start(Instant start_time, Duration run_duration) {
    for (const auto& [at, spec_index] : list_fault_occurrences(specs, run_duration))
      occurrences_.push_back(
          {.time = start_time + at, .spec_index = spec_index, .index = occurrences_.size()});
    unfinished_count = occurrences_.size();
    snapshot_thread_ = std::thread([this] { run_snapshots(); });
    start_thread_ = std::thread([this] { run_starts(); });
  }

  void stop() {
    {
      const std::lock_guard lock(mutex_);
      is_stopped_ = true;
    }
    changed_.notify_all();
    if (snapshot_thread_.joinable()) snapshot_thread_.join();
    if (start_thread_.joinable()) start_thread_.join();
    end_tasks_.clear();
  }

  std::set<size_t> list_ineffective_specs() const {
    std::set<size_t> indexes;
    for (const Occurrence& occurrence : occurrences_) {
      if (occurrence.has_started) indexes.insert(occurrence.spec_index);
    }
    for (const Occurrence& occurrence : occurrences_) {
      if (occurrence.had_effect || (occurrence.check_effect && occurrence.check_effect()))
        indexes.erase(occurrence.spec_index);
    }
    return indexes;
  }

  const std::vector<FaultSpec> specs;
  FaultActions actions;
  Cluster* cluster = nullptr;
  Handlers handlers;
  std::atomic<size_t> unfinished_count = 0;

 private:
  /// Returns false if the injector was stopped first.
  bool wait_until(Instant time) {
    std::unique_lock lock(mutex_);
    return !changed_.wait_until(lock, time, [this] { return is_stopped_; });
  }

  void run_snapshots() {
    for (Occurrence& occurrence : occurrences_) {
      const FaultSpec& spec = specs[occurrence.spec_index];
      if (spec.action != FaultAction::rollback) continue;
      if (!wait_until(occurrence.time - rollback_age)) return;
      try {
        occurrence.snapshots = actions.take_snapshots(*cluster, spec);
      } catch (const std::exception& error) {
        occurrence.snapshot_error = error.what();
      }
      const std::lock_guard lock(mutex_);
      occurrence.has_snapshots = true;
      changed_.notify_all();
    }
  }

  void run_starts() {
    for (Occurrence& occurrence : occurrences_) {
      if (!wait_until(occurrence.time)) return;
      const FaultSpec& spec = specs[occurrence.spec_index];
      if (spec.action == FaultAction::rollback) {
        std::unique_lock lock(mutex_);
        changed_.wait(lock, [&] { return occurrence.has_snapshots || is_stopped_; });
        if (is_stopped_) return;
      }
      FaultEvent event{.spec_index = occurrence.spec_index,
                       .occurrence_index = occurrence.index,
                       .error = occurrence.snapshot_error};
      if (event.error.empty() && spec.action != FaultAction::add) select_nodes(spec, event);
      occurrence.has_started = true;
      if (event.error.empty() && handlers.prepare_event) handlers.prepare_event(event);
      perform(event, [&] {
        std::function<bool()> check_effect = actions.watch_effect(spec.action, event.nodes);
        std::vector<NodeInfo> nodes = actions.start_fault(*cluster, spec, event.nodes, occurrence.snapshots);
        occurrence.check_effect = std::move(check_effect);
        return nodes;
      });
      for (const auto& [control, slot] : occurrence.snapshots) control->release_snapshot(slot);
      if (!spec.duration || spec.action == FaultAction::add || !event.error.empty()) {
        --unfinished_count;
        continue;
      }
      std::erase_if(end_tasks_, [](const std::future<void>& task) {
        return task.wait_for(0s) == std::future_status::ready;
      });
      end_tasks_.push_back(
          std::async(std::launch::async, [this, event, &occurrence] { run_end(event, occurrence); }));
    }
  }

  void run_end(FaultEvent event, Occurrence& occurrence) {
    const FaultSpec& spec = specs[event.spec_index];
    const Instant end_time = event.time + *spec.duration;
    if (!wait_until(end_time - end_preparation_time)) return;
    event.phase = FaultPhase::end;
    // Its destructor waits for the handler, after the fault has ended on time.
    std::future<void> preparation;
    if (handlers.prepare_event) preparation = std::async(std::launch::async, handlers.prepare_event, event);
    if (!wait_until(end_time)) return;
    perform(event, [&] {
      occurrence.had_effect = std::exchange(occurrence.check_effect, nullptr)();
      if (!occurrence.had_effect) event.error = "its nodes did nothing that it could affect";
      return actions.end_fault(*cluster, spec, event.nodes);
    });
    --unfinished_count;
  }

  void select_nodes(const FaultSpec& spec, FaultEvent& event) {
    const auto get_statuses = [](const std::vector<NodeInfo>& nodes, const std::string& channel) {
      return query_statuses(nodes, channel, status_timeout);
    };
    try {
      event.nodes = select_targets(spec, cluster->get_nodes(), get_statuses, random_);
      if (event.nodes.empty()) event.error = "no running node matches the fault's selector";
    } catch (const std::exception& error) {
      event.error = error.what();
    }
  }

  void perform(FaultEvent& event, const std::function<std::vector<NodeInfo>()>& action) {
    event.time = get_time();
    if (event.error.empty()) {
      notify_handler(handlers.on_before_event, event);
      event.time = get_time();
      try {
        event.nodes = action();
      } catch (const std::exception& error) {
        event.error = error.what();
      }
    }
    notify_handler(handlers.on_event, event);
  }

  void notify_handler(const std::function<void(const FaultEvent&)>& handler, const FaultEvent& event) {
    const std::lock_guard lock(handler_mutex_);
    if (handler) handler(event);
  }

  std::mt19937_64 random_;
  std::list<Occurrence> occurrences_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_stopped_ = false;
  std::mutex handler_mutex_;
  std::thread snapshot_thread_;
  std::thread start_thread_;
  std::vector<std::future<void>> end_tasks_;
};

FaultInjector::FaultInjector(std::vector<FaultSpec> specs, uint64_t seed, uint64_t merger_disk_size)
    : impl_(std::make_unique<Impl>(std::move(specs), seed, merger_disk_size)) {}

FaultInjector::~FaultInjector() { stop(); }

void FaultInjector::configure_cluster(ClusterOptions& options) {
  options.get_environment = [this](const NodeInfo& node) {
    return impl_->actions.get_control(node).get_environment();
  };
}

void FaultInjector::start(Cluster& cluster, Instant start_time, Duration run_duration, Handlers handlers) {
  impl_->cluster = &cluster;
  impl_->handlers = std::move(handlers);
  impl_->start(start_time, run_duration);
}

bool FaultInjector::is_finished() const { return impl_->unfinished_count == 0; }

void FaultInjector::stop() { impl_->stop(); }

std::set<size_t> FaultInjector::list_ineffective_specs() const { return impl_->list_ineffective_specs(); }

std::vector<SyncRecord> FaultInjector::take_sync_records(const std::string& node_name) {
  NodeControl* control = impl_->actions.find_control(node_name);
  return control == nullptr ? std::vector<SyncRecord>{} : control->take_sync_records();
}

}  // namespace tracksplit
