#pragma once

#include <deque>
#include <optional>

#include "base/core/unit.h"

namespace tracksplit {

/// The units that await an acknowledgement. Sources are acknowledged independently, but a resend keeps their
/// original interleaving: one source far ahead of the other would make the other's units late.
class UnitWindow {
 public:
  void push(Unit unit) {
    payload_size_ += unit.payload.size();
    std::deque<Entry>& queue = queues_[unit.source];
    queue.push_back({next_order_++, std::move(unit)});
  }

  /// Removes and returns the oldest unit of `source` if its sequence is below `end_sequence`.
  std::optional<Unit> pop_below(Source source, uint64_t end_sequence) {
    auto& queue = queues_[source];
    if (queue.empty() || queue.front().unit.sequence >= end_sequence) return std::nullopt;
    std::optional<Unit> unit(std::move(queue.front().unit));
    queue.pop_front();
    payload_size_ -= unit->payload.size();
    return unit;
  }

  /// The same for the oldest such unit of either source.
  std::optional<Unit> pop_below(const PerSource<uint64_t>& end_sequence) {
    const auto get_order = [&](Source source) {
      const auto& queue = queues_[source];
      return queue.empty() || queue.front().unit.sequence >= end_sequence[source] ? next_order_
                                                                                  : queue.front().order;
    };
    const Source source = get_order(Source::video) < get_order(Source::audio) ? Source::video : Source::audio;
    return pop_below(source, end_sequence[source]);
  }

  /// Removes and returns the newest unit of `source` if its sequence is at least `first_sequence`.
  std::optional<Unit> pop_from(Source source, uint64_t first_sequence) {
    auto& queue = queues_[source];
    if (queue.empty() || queue.back().unit.sequence < first_sequence) return std::nullopt;
    std::optional<Unit> unit(std::move(queue.back().unit));
    queue.pop_back();
    payload_size_ -= unit->payload.size();
    return unit;
  }

  /// Visits the units in the order in which they were pushed.
  template <class Visitor>
  void for_each(Visitor&& visit) const {
    auto video = queues_.video.begin();
    auto audio = queues_.audio.begin();
    while (video != queues_.video.end() || audio != queues_.audio.end()) {
      const bool is_video_next =
          audio == queues_.audio.end() || (video != queues_.video.end() && video->order < audio->order);
      visit((is_video_next ? video++ : audio++)->unit);
    }
  }

  size_t size() const { return queues_.video.size() + queues_.audio.size(); }
  bool empty() const { return size() == 0; }
  size_t get_payload_size() const { return payload_size_; }

 private:
  struct Entry {
    uint64_t order = 0;
    Unit unit;
  };

  PerSource<std::deque<Entry>> queues_;
  uint64_t next_order_ = 0;
  size_t payload_size_ = 0;
};

}  // namespace tracksplit
