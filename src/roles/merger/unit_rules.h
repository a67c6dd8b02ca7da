#pragma once

// Which units a channel can accept. A unit that could not be output is rejected, never acknowledged.

#include "channel/merge/input_state.h"

namespace tracksplit {

/// Bounds a replay after a failure, and the bundle that starts a fallback span.
inline constexpr uint32_t max_gop_frame_count = 1200;
inline constexpr uint64_t max_gop_size = 48 * 1024 * 1024;
/// A timestamp further ahead of the channel than this, plus the real time without input, is a jump.
inline constexpr Duration max_timestamp_step = 10s;

/// Returns the offset for a session that starts with `first_unit`. It keeps the timeline increasing and
/// without a jump when an encoder restarts; `requested_offset` applies if the channel has no unit yet.
Duration choose_timestamp_offset(const InputState& input, const Unit& first_unit, Duration requested_offset);

/// `unit` has the session's offset applied. `tolerated_step` is how far it may be ahead of the channel.
std::optional<RejectReason> find_reject_reason(const InputState& input, const Unit& unit,
                                               Duration tolerated_step);

}  // namespace tracksplit
