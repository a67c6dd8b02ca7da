#pragma once

#include "adapters/links/link_pool.h"

namespace tracksplit {

/// Links to a coordinator are off the data path. Slow heartbeats let one coordinator serve 1,000 nodes.
inline constexpr LinkOptions control_link_options{.heartbeat_interval = 200ms, .silence_timeout = 1500ms};

inline bool is_processor(Role role) { return role == Role::video_processor || role == Role::audio_processor; }

/// Returns a random value whose zero, which means "none", is excluded.
inline uint64_t generate_nonzero_random(Runtime& runtime) { return runtime.generate_random() | 1; }

}  // namespace tracksplit
