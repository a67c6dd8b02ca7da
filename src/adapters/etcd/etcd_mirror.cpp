#include "adapters/etcd/etcd_mirror.h"

#include <spdlog/spdlog.h>

namespace tracksplit {
namespace {

/// Bounds the load of repeated reads.
constexpr Duration retry_delay = 1s;
constexpr size_t max_leader_record_count = 64;

}  // namespace

EtcdMirror::EtcdMirror(const std::vector<EtcdEndpoint>& endpoints)
    : members_(endpoints.begin(), endpoints.end()), thread_([this] { follow_members(); }) {}

EtcdMirror::~EtcdMirror() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  change_.notify_all();
  for (EtcdMetadata& member : members_) member.cancel_requests();
  thread_.join();
}

void EtcdMirror::set_enabled(bool is_enabled) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_enabled_, is_enabled) != is_enabled) change_.notify_all();
}

std::optional<StoreContents> EtcdMirror::wait_for_contents(const std::string& leader_value,
                                                           Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto has_arrived = [&] {
    return std::ranges::count(leader_records_, leader_value, &LeaderRecord::value) != 0;
  };
  change_.wait_for(lock, timeout, [&] { return leader_records_.empty() || has_arrived(); });
  if (leader_value.empty() || !has_arrived()) return std::nullopt;
  StoreContents contents{leader_records_.back()};
  contents.entries.reserve(entries_.size());
  for (const auto& [key, value] : entries_) contents.entries.push_back({key, value});
  return contents;
}

std::optional<LeaderRecord> EtcdMirror::find_recent_leader(Duration max_age) {
  const std::lock_guard lock(mutex_);
  if (leader_records_.empty() || std::chrono::steady_clock::now() - change_time_ > max_age)
    return std::nullopt;
  return leader_records_.back();
}

void EtcdMirror::follow_members() {
  for (size_t index = 0;; ++index) {
    std::unique_lock lock(mutex_);
    change_.wait(lock, [this] { return is_enabled_ || is_stopping_; });
    if (is_stopping_) return;
    lock.unlock();
    try {
      members_[index % members_.size()].follow_contents(
          [this](StoreContents changes) { apply_changes(std::move(changes)); });
    } catch (const std::exception& error) {
      spdlog::debug("the etcd watch has ended: cause={:?}", std::string_view(error.what()));
    }
    lock.lock();
    entries_.clear();
    leader_records_.clear();
    change_.notify_all();
    change_.wait_for(lock, retry_delay, [this] { return is_stopping_; });
  }
}

void EtcdMirror::apply_changes(StoreContents changes) {
  const std::lock_guard lock(mutex_);
  for (StoreWrite& write : changes.entries) {
    if (write.value.empty()) {
      entries_.erase(write.key);
    } else {
      entries_.insert_or_assign(std::move(write.key), std::move(write.value));
    }
  }
  if (leader_records_.size() == max_leader_record_count) leader_records_.pop_front();
  leader_records_.push_back(std::move(changes.leader));
  change_time_ = std::chrono::steady_clock::now();
  change_.notify_all();
}

}  // namespace tracksplit
