#pragma once

#include <optional>

#include "channel/replication/replication_timing.h"
#include "protocol/stored/log_records.h"

namespace tracksplit {

/// Decides whether the holders of a log sync its entries later than its commits usually take. It times one
/// write at a time. The estimate follows the commits and not the holders, so a holder that is slower than its
/// substitute stays late, whereas an overload that slows all of them ends the substitution.
class HolderTimer {
 public:
  /// True from the start, until the holders have synced a write in time.
  bool is_late() const { return is_late_; }
  /// When update() would next find the holders late.
  Instant get_deadline() const { return timed_write_ && !is_late_ ? timed_deadline_ : Instant::max(); }

  /// The leader has sent and written the entries up to `last_index`.
  void record_write(LogIndex last_index, Instant now, Duration network_delay);
  /// All holders have synced the entries up to `held_index`.
  void update(LogIndex held_index, LogIndex commit_index, Instant now);

 private:
  struct Write {
    LogIndex last_index{};
    Instant time;
    Duration network_delay{};
    bool is_committed = false;
  };

  void time_last_write();

  Write last_write_;
  std::optional<Write> timed_write_;
  Instant timed_deadline_;
  /// Smoothed like TCP's round-trip time, in RFC 6298.
  Duration mean_commit_time_{};
  Duration commit_time_deviation_{};
  bool is_late_ = true;
};

}  // namespace tracksplit
