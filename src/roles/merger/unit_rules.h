#pragma once

// Which units a channel can accept. A unit that could not be output is rejected, never acknowledged.

#include "channel/merge/input_state.h"
#include "channel/merge/pairing.h"

namespace tracksplit {

/// Of the audio within 2 * max_skew, which one bundle can hold beside a whole group of pictures.
inline constexpr size_t max_bundle_packet_count = 1024;
inline constexpr size_t max_bundle_audio_size = 2 * max_payload_size;
/// A timestamp further ahead of the channel than this, plus the real time without input, is a jump.
inline constexpr Duration max_timestamp_step = 10s;

/// Returns the offset for a session that starts with `first_unit`. It keeps the timeline increasing and
/// without a jump when an encoder restarts; `requested_offset` applies if the channel has no unit yet.
/// `idle_time` is the real time since the channel's last unit. `second_unit`, if known, is the first of the
/// other source.
Duration choose_timestamp_offset(const InputState& input, const Unit& first_unit, Duration requested_offset,
                                 Duration idle_time, const Unit* second_unit = nullptr);

/// `unit` has the session's offset applied. `tolerated_step` is how far it may be ahead of the channel.
std::optional<RejectReason> find_reject_reason(const InputState& input, const Unit& unit,
                                               Duration tolerated_step);

/// True if the audio `packet` exceeds a limit together with the `units` that may share its bundle.
bool exceeds_bundle_audio(const UnitWindows& units, const Unit& packet);

}  // namespace tracksplit
