#pragma once

#include <deque>
#include <optional>

#include "base/core/unit.h"

namespace tracksplit {

/// When the recent units of one source arrived, without jitter: one offset from source time to local time per
/// range of timestamps. A range keeps its offset whatever follows it, unless it is provisional.
///
/// A late unit follows either a pause of the publisher or a stall on its way. Its range starts with the
/// offset of its actual arrival, and is provisional while the following units catch up. They can lower its
/// offset to the one before the stall, and no further. A gap in the timestamps lowers the offset without any
/// catching up, so it is no progress. The other source may still show the stall.
class ArrivalHistory {
 public:
  /// A unit that is less late than this counts as on time.
  static constexpr Duration jitter_tolerance = 100ms;

  /// How far the units of a source have caught up.
  struct Progress {
    Duration gain{};
    Duration remaining_lateness{};
  };

  /// No unit counts as over `max_advance` earlier than its actual arrival. Without that limit, a catch-up
  /// ends at its first timeout even if the lateness still grows.
  explicit ArrivalHistory(std::optional<Duration> max_advance = {}) : max_advance_(max_advance) {}

  /// `unit_interval` is the declared one. Returns a value if `unit` is part of a catch-up. `max_age` limits
  /// its advance further.
  std::optional<Progress> add_unit(const Unit& unit, Duration unit_interval, Instant now,
                                   std::optional<Duration> max_age = {});
  /// For a unit that arrived an unknown time before `now`. It is assumed to have the offset of the last one.
  void add_old_unit(SourceTime timestamp, Instant now);
  /// The other source has made `progress`, and a stall delays both.
  void follow_progress(const Progress& progress, Instant now);
  /// The timestamps of the next unit are unrelated to the earlier ones.
  void start_session() { has_new_session_ = true; }
  /// Removes the ranges that arrived before `time`, except for the last. Returns where they end.
  SourceTime remove_ranges_before(Instant time);

  /// Returns the latest arrival of the units that can share a bundle with `timestamp`, or nothing if none was
  /// observed. With `assumes_catch_up`, a provisional range has the lowest offset that it can reach.
  std::optional<Instant> find_arrival_time(SourceTime timestamp, Instant now, bool assumes_catch_up) const;
  bool is_catching_up(Instant now) const { return catch_up_ && now < catch_up_->deadline; }
  bool is_provisional(SourceTime timestamp, Instant now) const;

 private:
  struct Range {
    SourceTime start;
    /// The timestamp of its last unit.
    SourceTime last;
    Duration offset{};
    /// The limit from `max_advance_`, and from the `max_age` of its units.
    Duration min_offset{};
  };
  struct CatchUp {
    SourceTime start;
    Duration min_offset{};
    /// The offset at which `deadline` was last extended.
    Duration progress_offset{};
    Instant deadline;
    Duration max_offset{};
    /// By which the timestamps have advanced without units since `start`.
    Duration gap_sum{};
  };

  void record_late_unit(SourceTime timestamp, Duration offset, Instant now);
  void start_range(SourceTime timestamp, Duration offset, Instant now);
  void lower_provisional_ranges(Duration offset, Instant now);

  std::optional<Duration> max_advance_;
  std::deque<Range> ranges_;
  std::optional<CatchUp> catch_up_;
  bool has_new_session_ = false;
  Duration last_duration_{};
  /// The lowest offset since `window_start_`, which follows a slow clock of the publisher.
  Duration window_offset_{};
  Instant window_start_;
};

}  // namespace tracksplit
