#pragma once

#include <variant>

#include "channel/merge/input_state.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// What a leader does with an OpenInput that it does not refuse.
enum class InputOpening : uint8_t {
  /// The log's session has a new connection.
  resume_session,
  /// The session is the first, or takes the channel over unless it has to wait as a backup.
  start_session,
};

/// What the decision needs beside the log.
struct OpeningConditions {
  ChannelId channel = ChannelId::none;
  /// Of the log's session, at this leader.
  uint32_t highest_attempt = 0;
  bool is_ended_by_operator = false;
  Term term{};
  /// See DurableTimeline.
  bool has_started = false;
  bool is_replaced = false;
};

std::variant<InputOpening, Error> decide_opening(const OpenInput& request, const InputState& input,
                                                 const OpeningConditions& conditions);

inline Error make_takeover_error() {
  return {ErrorCode::replaced, "another publisher has taken the channel over"};
}
inline Error make_newer_connection_error() {
  return {ErrorCode::replaced, "the session has a newer connection"};
}
inline Error make_stream_end_error() { return {ErrorCode::channel_ended, "the stream has ended"}; }

}  // namespace tracksplit
