#pragma once

// Messages between a channel leader and the processors that it dials. A lease ends with ReleaseLease, with
// LeaseRefused, or when the link closes.

#include "core/channel_config.h"
#include "protocol/frame.h"

namespace tracksplit {

struct LeaseKey {
  ChannelId channel = ChannelId::none;
  TrackIndex track = 0;
  Epoch epoch;

  auto operator<=>(const LeaseKey&) const = default;
};

/// Share of a processor's cores that admission and planned moves may reserve.
inline constexpr double planned_utilization_limit = 0.75;
/// Share that a failover may reserve.
inline constexpr double failover_utilization_limit = 0.95;

/// Work may follow without waiting for the answer. The processor refuses a term below the highest that it
/// has seen for the channel, and drops the channel's leases of lower terms when it sees a higher one.
struct OfferLease {
  static constexpr MessageType type = 400;
  LeaseKey lease;
  /// The track is live and has no other processor, so it may use the headroom.
  bool is_failover = false;
  std::string channel_name;
  MediaFormat format = MediaFormat::synthetic;
  TrackConfig track;
};

struct LeaseAccepted {
  static constexpr MessageType type = 401;
  LeaseKey lease;
};

/// Refuses an offer, or gives up a lease whose stage has failed.
struct LeaseRefused {
  static constexpr MessageType type = 402;
  LeaseKey lease;
  bool is_stage_error = false;
  std::string reason;
};

struct ReleaseLease {
  static constexpr MessageType type = 403;
  LeaseKey lease;
};

/// Positions are consecutive within a lease. Decode-only units come first (for video, from a keyframe) and
/// have no result. The first video result of a lease must be a keyframe.
struct Work {
  static constexpr MessageType type = 404;
  LeaseKey lease;
  Position position = 0;
  Unit unit;
};

/// Results of a lease may arrive in any order.
struct WorkResult {
  static constexpr MessageType type = 405;
  LeaseKey lease;
  Position position = 0;
  /// Any of unit_flags::stage_result.
  uint8_t flags = 0;
  uint32_t checksum = 0;
  Bytes payload;
};

/// Asks for LeaseWarm once all earlier decode-only units have been consumed.
struct ProbeLease {
  static constexpr MessageType type = 406;
  LeaseKey lease;
};

struct LeaseWarm {
  static constexpr MessageType type = 407;
  LeaseKey lease;
};

/// No more work follows, so a stage that looks ahead must emit its remaining results.
struct FlushLease {
  static constexpr MessageType type = 408;
  LeaseKey lease;
};

/// Sent to each merger when its link comes up, and within 50 ms of any change.
struct ProcessorLoad {
  static constexpr MessageType type = 409;
  uint64_t reserved_microcores = 0;
  uint32_t track_count = 0;
  /// The processor accepts no lease and exits once it has none.
  bool is_draining = false;
};

}  // namespace tracksplit
