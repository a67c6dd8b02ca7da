#pragma once

#include "adapters/stage/stage.h"

namespace tracksplit {

/// A program that has units and answers none for StageConfig::max_latency plus this time is killed. It is a
/// backstop: the merger enforces each unit's deadline by itself.
inline constexpr Duration external_stage_grace = 2s;
/// The additional time until its first result.
inline constexpr Duration external_stage_startup_timeout = 60s;
/// A longer error message of a program is truncated.
inline constexpr size_t max_stage_error_size = 500;

/// Returns the first line of a program's input. Throws std::invalid_argument if the parameters are not an
/// object.
std::string format_start_line(const OfferLease& offer);

/// Returns a stage that runs in its kind's StageServer, or else in a process of its own, which lasts as long
/// as the lease. A timeout, a malformed answer or a crash of that process fails this lease and no other.
std::unique_ptr<Stage> create_external_stage(const StageEnvironment& environment, const OfferLease& offer,
                                             Stage::Listener& listener);

}  // namespace tracksplit
