#pragma once

#include "roles/merger/backlog_pacer.h"
#include "roles/merger/gap_logger.h"
#include "roles/merger/input_queue.h"

namespace tracksplit {

/// Puts a session's units on the channel's timeline: it chooses the session's offset, paces a backlog, and
/// logs each unit or its rejection.
class UnitLogger {
 public:
  enum class Outcome : uint8_t { logged, rejected };

  UnitLogger(const InputLog& log, DurableTimeline& timeline, GapLogger& gaps);

  /// See PublisherSession::timestamp_offset.
  void start_stream(Duration requested_offset);
  /// The channel's reserved rates may have changed.
  void update_rates();
  /// Logs what precedes the first unit of `queue`, and returns false if that unit must wait. `is_complete`
  /// means that `queue` gets no further unit.
  bool prepare_unit(const InputQueue& queue, bool is_complete);
  /// Call it once after prepare_unit has returned true. An error closes the stream.
  std::variant<Outcome, Error> log_unit(StampedUnit stamped);

  /// Until then, it is unknown for how long the stream has paused without a leader.
  bool has_logged_unit() const { return has_logged_unit_; }
  Duration get_idle_time() const { return log_.runtime.now() - last_unit_time_; }

 private:
  /// Returns false while a takeover waits for the first unit of its second source, which may be earlier.
  bool log_takeover_offset(const InputQueue& queue, bool is_complete);
  void log_timestamp_offset(const Unit& first_unit, const Unit* second_unit = nullptr);
  /// Returns false if the first unit must wait for the next one, which may confirm it as a jump.
  bool check_inherited_jump(const InputQueue& queue, bool is_complete);
  Duration get_tolerated_step() const;
  /// Returns an error if `unit` is not after the previous one of its session.
  std::optional<Error> check_timestamp_order(const Unit& unit) const;
  std::optional<RejectReason> find_rejection(const Unit& unit);

  const InputLog& log_;
  DurableTimeline& timeline_;
  GapLogger& gaps_;
  PerSource<BacklogPacer> pacers_;
  /// The timestamp of the previous unit, if that was part of a jump that no logged unit has made yet.
  PerSource<std::optional<SourceTime>> jump_timestamps_;
  std::optional<Instant> jump_confirmation_deadline_;
  std::optional<Instant> second_source_deadline_;
  Duration requested_offset_{};
  Instant last_unit_time_;
  bool has_logged_unit_ = false;
};

}  // namespace tracksplit
