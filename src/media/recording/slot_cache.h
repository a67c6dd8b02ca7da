#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>

#include "base/net/monotonic_clock.h"

namespace tracksplit {

/// The recently used values of some keys. A thread fills a slot while it holds the slot's mutex, so
/// concurrent requests for one key share one load. Thread-safe.
template <class Key, class Value>
class SlotCache {
 public:
  struct Slot {
    std::mutex mutex;
    Value value;
  };

  explicit SlotCache(size_t max_count) : max_count_(max_count) {}

  /// A new slot has a default value.
  std::shared_ptr<Slot> get_slot(const Key& key) {
    const Instant now = read_monotonic_clock();
    const std::lock_guard lock(mutex_);
    if (!entries_.contains(key)) {
      std::erase_if(entries_, [&](const auto& item) { return now - item.second.use_time > max_idle_time; });
      if (entries_.size() >= max_count_)
        entries_.erase(
            std::ranges::min_element(entries_, {}, [](const auto& item) { return item.second.use_time; }));
    }
    Entry& entry = entries_[key];
    entry.use_time = now;
    return entry.slot;
  }

 private:
  static constexpr Duration max_idle_time = 60s;

  struct Entry {
    std::shared_ptr<Slot> slot = std::make_shared<Slot>();
    Instant use_time;
  };

  const size_t max_count_;
  std::mutex mutex_;
  std::map<Key, Entry> entries_;
};

}  // namespace tracksplit
