#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "base/core/reference_frames.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Keeps the frames that a publisher has sent since its last keyframe. After a lost incarnation, video
/// continues from the ingests' copies, unless an ingest has failed too. Only then are they sent again,
/// because on a slow uplink they delay the frames that follow.
class ReferenceResender {
 public:
  void record_sent_unit(const Unit& unit) {
    if (unit.source != Source::video) return;
    frames_.add_frame(unit);
    is_on_one_connection_ |= unit.has_flag(unit_flags::keyframe);
  }

  /// The ingest has reported the lost incarnation on the connection that carried the units, so it runs. That
  /// is assumed to last if the very next request, `next_attempt`, is accepted.
  void record_reported_loss(uint64_t next_attempt) {
    if (is_on_one_connection_) orderly_attempt_ = next_attempt;
  }

  /// Returns the frames to send on a connection of `session` that was just accepted at `next_sequence`.
  std::span<const Unit> start_connection(const PublisherSession& session, uint64_t next_sequence) {
    is_on_one_connection_ = false;
    if (std::exchange(orderly_attempt_, 0) == session.attempt ||
        next_sequence != session.first_sequence.video)
      return {};
    const std::vector<Unit>& frames = frames_.get_frames();
    return {frames.begin(), std::ranges::lower_bound(frames, next_sequence, {}, &Unit::sequence)};
  }

 private:
  ReferenceFrames frames_;
  /// The latest connection has carried all of `frames_`.
  bool is_on_one_connection_ = false;
  uint64_t orderly_attempt_ = 0;
};

}  // namespace tracksplit
