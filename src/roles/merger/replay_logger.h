#pragma once

#include "roles/merger/gap_logger.h"
#include "roles/merger/session_replay.h"

namespace tracksplit {

/// Logs a SessionReplay at once and without gaps, so that no acknowledged unit becomes late. Afterwards the
/// log accounts for every settled sequence number, by a unit, a rejection or a LossRecord.
class ReplayLogger {
 public:
  ReplayLogger(const InputLog& log, DurableTimeline& timeline, GapLogger& gaps, const SessionReplay& replay)
      : log_(log), timeline_(timeline), gaps_(gaps), replay_(replay), offer_(replay.get_offer()) {}

  void log_session();

 private:
  void restore_session();
  void log_units();
  void log_unit(const StampedUnit& stamped);
  /// Accounts for the sequence numbers before `end_sequence`, whose timestamps are before `end_timestamp`.
  void skip_units(Source source, uint64_t end_sequence, std::optional<SourceTime> end_timestamp);
  void log_rejections(const RejectedRange& range, uint64_t end_sequence);
  void log_loss(Source source, uint64_t end_sequence, std::optional<SourceTime> end_timestamp);

  const InputLog& log_;
  DurableTimeline& timeline_;
  GapLogger& gaps_;
  const SessionReplay& replay_;
  const ReplayOffer& offer_;
  /// The cut has removed the end of an earlier session, and no LossRecord covers that yet.
  PerSource<bool> follows_cut_session_;
};

}  // namespace tracksplit
