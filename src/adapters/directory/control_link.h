#pragma once

#include "adapters/links/link_pool.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// A standby replaces a coordinator that has been silent for this long, so its nodes leave it then too.
inline constexpr Duration coordinator_takeover_timeout = 4 * control_timing.heartbeat_interval;

/// A node or a coordinator that has begun to send a view or its copies gets this long to complete that.
inline constexpr Duration view_transfer_timeout = 10s;

inline bool is_new_broadcast(const OpenChannel& message) {
  return message.raised_incarnation == ChannelId::none;
}

inline bool is_processor(Role role) { return role == Role::video_processor || role == Role::audio_processor; }

/// The role gets only the entries of the names that it watches.
inline bool watches_names(Role role) { return role == Role::ingest || role == Role::edge; }

/// Returns a random value whose zero, which means "none", is excluded.
inline uint64_t generate_nonzero_random(Runtime& runtime) { return runtime.generate_random() | 1; }

}  // namespace tracksplit
