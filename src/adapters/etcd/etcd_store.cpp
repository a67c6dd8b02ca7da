#include "adapters/etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <thread>

#include "adapters/etcd/etcd_mirror.h"
#include "base/core/timing.h"

namespace tracksplit {
namespace {

using Clock = std::chrono::steady_clock;

/// A request that is in flight when etcd's leader fails blocks for seconds, so it is abandoned early. The
/// timeout grows with each failure, so that a slow disk still makes progress.
constexpr Duration min_timeout = default_timing.silence_timeout;
constexpr Duration max_timeout = default_timing.get_stall_timeout();
constexpr Duration timeout_per_write = 1ms;
constexpr Duration timeout_per_kibibyte = 1ms;
/// Keeps a caller that retries at once from spinning while the member is down.
constexpr Duration failure_delay = default_timing.get_min_jitter();
constexpr Duration warning_interval = 10s;
/// A leader commits once per heartbeat interval, so the store renews the record only if the leader is late.
constexpr Duration renewal_delay = control_timing.heartbeat_interval * 3 / 2;
/// A leader that is late for longer is not busy but stuck, and a standby must replace it.
constexpr Duration max_renewal_time = 10 * control_timing.heartbeat_interval;

}  // namespace

class EtcdStore::Worker {
 public:
  Worker(Runtime& runtime, EtcdStoreOptions options) : runtime_(runtime), options_(std::move(options)) {
    for (const EtcdEndpoint& endpoint : options_.endpoints) members_.emplace_back(endpoint);
  }

  ~Worker() {
    thread_.stop();
    thread_.join();
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  bool is_external() const { return !options_.is_member_serving; }

  /// Runs `operation` on the worker thread, and `on_done` with its result on the runtime's.
  template <class Result, class Operation>
  void submit_operation(Operation operation, std::function<void(std::optional<Result>)> on_done) {
    const bool is_serving = is_external() || options_.is_member_serving();
    boost::asio::post(thread_, [this, is_serving, operation = std::move(operation),
                                on_done = std::move(on_done)]() mutable {
      std::optional<Result> result;
      if (is_serving) run_operation([&](EtcdMetadata& member) { result = operation(member, timeout_); });
      if (!result) std::this_thread::sleep_for(failure_delay);
      runtime_.post([result = std::move(result), on_done = std::move(on_done)]() mutable {
        on_done(std::move(result));
      });
    });
  }

  /// Call it on the worker thread. While the leader renews its record, the watch delivers that, so a standby
  /// sends no request. It never gets a record older than one that etcd has returned.
  LeaderRecord read_leader(EtcdMetadata& member, EtcdMirror& mirror, Duration timeout) {
    const std::optional<LeaderRecord> record = mirror.find_recent_leader(renewal_delay);
    return record && record->revision >= last_revision_ ? *record
                                                        : track_revision(member.read_leader(timeout));
  }

  LeaderRecord track_revision(LeaderRecord record) {
    last_revision_ = record.revision;
    return record;
  }

  /// Call it on the worker thread, with a record that this process has written.
  void schedule_renewal(const LeaderRecord& record, Clock::time_point end_time) {
    renewal_timer_.expires_after(renewal_delay);
    renewal_timer_.async_wait([=, this, expiry = renewal_timer_.expiry()](boost::system::error_code error) {
      // A timer that has expired during a transaction cannot be cancelled.
      if (error || expiry != renewal_timer_.expiry() || Clock::now() >= end_time) return;
      bool is_held = true;
      run_operation([&](EtcdMetadata& member) {
        is_held =
            member.commit_transaction({record.revision, record.value, {}, record.value}, timeout_).value ==
            record.value;
      });
      if (is_held) schedule_renewal(record, end_time);
    });
  }

 private:
  void run_operation(const std::function<void(EtcdMetadata&)>& operation) {
    const EtcdEndpoint& endpoint = options_.endpoints.at(member_index_);
    const auto start_time = Clock::now();
    try {
      if (is_external() && !is_server_checked_) {
        members_[member_index_].require_compatible_server(timeout_);
        members_[member_index_].claim_namespace(options_.coordinator_addresses, timeout_);
        is_server_checked_ = true;
      }
      operation(members_[member_index_]);
    } catch (const std::exception& error) {
      // An EtcdMember reports its own state.
      const bool is_warning = is_external() && start_time >= next_warning_time_;
      if (is_warning) next_warning_time_ = start_time + warning_interval;
      spdlog::log(is_warning ? spdlog::level::warn : spdlog::level::debug,
                  "etcd request failed: endpoint={} cause={:?}", endpoint.address,
                  std::string_view(error.what()));
      member_index_ = (member_index_ + 1) % members_.size();
      is_server_checked_ = false;
    }
    const auto elapsed = std::chrono::duration_cast<Duration>(Clock::now() - start_time);
    timeout_ = std::clamp(elapsed * 3 / 2, min_timeout, max_timeout);
  }

  Runtime& runtime_;
  const EtcdStoreOptions options_;
  std::deque<EtcdMetadata> members_;
  size_t member_index_ = 0;
  int64_t last_revision_ = 0;
  bool is_server_checked_ = false;
  Clock::time_point next_warning_time_;
  Duration timeout_ = min_timeout;
  boost::asio::thread_pool thread_{1};
  boost::asio::steady_timer renewal_timer_{thread_};
};

EtcdStore::EtcdStore(Runtime& runtime, EtcdStoreOptions options)
    : is_member_serving_(options.is_member_serving),
      mirror_(std::make_unique<EtcdMirror>(options.endpoints)),
      worker_(std::make_unique<Worker>(runtime, options)),
      contents_worker_(std::make_unique<Worker>(runtime, std::move(options))) {}

EtcdStore::~EtcdStore() = default;

void EtcdStore::read_leader(LeaderHandler on_done) {
  mirror_->set_enabled(!is_member_serving_ || is_member_serving_());
  worker_->submit_operation(
      [worker = worker_.get(), mirror = mirror_.get()](EtcdMetadata& member, Duration timeout) {
        return worker->read_leader(member, *mirror, timeout);
      },
      std::move(on_done));
}

void EtcdStore::read_contents(ContentsHandler on_done) {
  contents_worker_->submit_operation(
      [mirror = mirror_.get()](EtcdMetadata& member, Duration timeout) {
        std::optional<StoreContents> contents =
            mirror->wait_for_contents(member.read_leader(timeout).value, max_timeout);
        return contents ? *std::move(contents) : member.read_contents();
      },
      std::move(on_done));
}

void EtcdStore::commit(StoreTransaction transaction, LeaderHandler on_done) {
  worker_->submit_operation(
      [transaction = std::move(transaction), worker = worker_.get()](EtcdMetadata& member, Duration timeout) {
        Duration commit_timeout = timeout;
        for (const StoreWrite& write : transaction.writes)
          commit_timeout += timeout_per_write + timeout_per_kibibyte * (std::ssize(write.value) / 1024);
        LeaderRecord record = worker->track_revision(member.commit_transaction(transaction, commit_timeout));
        if (!record.value.empty() && record.value == transaction.leader_value)
          worker->schedule_renewal(record, Clock::now() + max_renewal_time);
        // A restore from one disk vacates the leader record, so a mere renewal need not be found there.
        if (!worker->is_external() && !transaction.writes.empty()) member.sync_commit_index(timeout);
        return record;
      },
      std::move(on_done));
}

}  // namespace tracksplit
