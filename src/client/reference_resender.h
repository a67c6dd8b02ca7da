#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "base/core/reference_frames.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Keeps the reference frames before a publisher's window. After a lost incarnation, video
/// continues from the ingests' copies, unless an ingest has failed too. Only then are they sent again,
/// because on a slow uplink they delay the frames that follow.
class ReferenceResender {
 public:
  void record_sent_unit(const Unit& unit) {
    if (unit.source == Source::video && !first_keyframe_sequence_ && unit.has_flag(unit_flags::keyframe))
      first_keyframe_sequence_ = unit.sequence;
  }
  /// `unit` has left the window.
  void record_outcome(const Unit& unit, MediaFormat format) {
    if (unit.source == Source::video) frames_.add_frame(unit, get_video_history_duration(format));
  }
  /// The session continues before the last frame that was sent, so the ingest's copy may be of a later group.
  void record_rewind() { first_keyframe_sequence_.reset(); }

  /// The ingest has reported the lost incarnation on the connection that carried the units, so it runs. That
  /// is assumed to last if the very next request, `next_attempt`, is accepted.
  void record_reported_loss(uint64_t next_attempt) {
    const std::vector<Unit>& frames = frames_.get_frames();
    if (first_keyframe_sequence_ && !frames.empty() && *first_keyframe_sequence_ <= frames.front().sequence)
      orderly_attempt_ = next_attempt;
  }

  /// Returns the frames to send on a connection of `session` that was just accepted at `next_sequence`.
  std::span<const Unit> start_connection(const PublisherSession& session, uint64_t next_sequence) {
    first_keyframe_sequence_.reset();
    if (std::exchange(orderly_attempt_, 0) == session.attempt ||
        next_sequence != session.first_sequence.video)
      return {};
    const std::vector<Unit>& frames = frames_.get_frames();
    return {frames.begin(), std::ranges::lower_bound(frames, next_sequence, {}, &Unit::sequence)};
  }

 private:
  ReferenceFrames frames_;
  /// On the latest connection.
  std::optional<uint64_t> first_keyframe_sequence_;
  uint64_t orderly_attempt_ = 0;
};

}  // namespace tracksplit
