#pragma once

#include <deque>

#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// The moves and refusals that a node has lately reported. A coordinator can fail before it stores them.
class RecentActivity {
 public:
  /// Call it for each report that is sent. It sets the serial of `report`.
  void add_report(ReportActivity& report, Instant now) {
    while (!items_.empty() && now - items_.front().send_time > retention) items_.pop_front();
    if (report.moves.empty() && report.refusals.empty()) return;
    report.serial = ++last_serial_;
    items_.push_back({now, {report.serial, report.moves, report.refusals}});
  }

  /// Returns the messages for a new session, and keeps them for the retention again.
  std::vector<RepeatActivity> repeat_reports(Instant now) {
    if (items_.size() > max_item_count) items_.erase(items_.begin(), items_.end() - max_item_count);
    std::vector<RepeatActivity> messages;
    for (Item& item : items_) {
      for (TrackMove& move : item.message.moves) move.age += now - item.send_time;
      item.send_time = now;
      messages.push_back(item.message);
    }
    return messages;
  }

 private:
  /// Far longer than a coordinator stays active without a commit.
  static constexpr Duration retention = 10s;
  /// Bounds the items of a node that reconnects all the time.
  static constexpr size_t max_item_count = 2 * retention / activity_report_interval;

  struct Item {
    Instant send_time;
    RepeatActivity message;
  };

  std::deque<Item> items_;
  uint64_t last_serial_ = 0;
};

}  // namespace tracksplit
