#pragma once

#include <chrono>

namespace tracksplit {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// A reading of one node's monotonic clock. Never sent to another node.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// A position on a channel's media timeline, assigned by the publisher.
struct SourceClock {};
using SourceTime = std::chrono::time_point<SourceClock, Duration>;

}  // namespace tracksplit
