#pragma once

// Messages between a channel leader and the processors that it dials. A lease ends with ReleaseLease or
// LeaseRefused. One whose leader is gone is detached: its stage keeps working, and it ends unless the next
// leader resumes it within lease_resume_timeout.

#include "base/core/channel_config.h"
#include "base/core/timing.h"
#include "base/wire/frame.h"
#include "protocol/peer/channel_rank.h"

namespace tracksplit {

struct LeaseKey {
  ChannelId channel = ChannelId::none;
  TrackIndex track = 0;
  Epoch epoch;

  auto operator<=>(const LeaseKey&) const = default;
};

/// Share of a processor's cores up to which it runs duplicates, which then hardly delay other tracks.
inline constexpr double duplicate_utilization_limit = 0.75;
/// Share that new channels and planned moves may reserve.
inline constexpr double planned_utilization_limit = 0.95;
/// Share that a failover may reserve.
inline constexpr double failover_utilization_limit = 0.99;
/// Cores that are this busy hardly reduce a backlog.
inline constexpr double saturation_utilization = 0.98;

inline constexpr Duration lease_resume_timeout = default_timing.get_operation_timeout();

/// A lease's claim to its processor's capacity.
enum class Reservation : uint8_t {
  /// Up to planned_utilization_limit.
  planned,
  /// The track is live and has no working processor, so it may use the headroom.
  failover,
  /// The target of a move that can be abandoned, until its grant. It may use the headroom, but a failover
  /// preempts it.
  optional_move,
  /// A second copy of a track, on idle capacity. Any other lease preempts it, as does one with more viewers.
  duplicate,
  /// The stage is started, but it receives no input and reserves no processor time.
  standby,
};

/// What an offer that does not fit may remove from its processor.
enum class Eviction : uint8_t {
  none,
  /// Smaller tracks are displaced: each keeps running until a planned move has taken it away.
  smaller_tracks,
  /// The tracks of lower channels are preempted, the lowest channel first.
  lower_channels,
};

/// Work may follow without waiting for the answer. The processor refuses a term below the highest that it
/// has seen for the channel, and detaches the channel's leases when it sees a higher one.
struct OfferLease {
  static constexpr MessageType type = 400;
  static constexpr size_t base_field_count = 6;
  LeaseKey lease;
  Reservation reservation = Reservation::planned;
  uint32_t viewer_count = 0;
  std::string channel_name;
  MediaFormat format = MediaFormat::synthetic;
  TrackConfig track;
  ChannelRank rank;
  Eviction eviction = Eviction::none;
  /// The broadcast had pictures before this incarnation, which the replay may lack.
  bool may_lack_history = false;
  /// An earlier stage answers in bursts, so a pause of the input is no pause of the broadcast.
  bool has_bursty_input = false;
};

/// Answers OfferLease and ResumeLease. If the stage is still starting, it is sent again when that has ended.
struct LeaseAccepted {
  static constexpr MessageType type = 401;
  LeaseKey lease;
  bool is_ready = false;
  /// How long such a stage takes to start; unless is_ready, how much of that remains. Unknown if each one on
  /// this processor was ready before its input.
  std::optional<Duration> startup_time;
  uint32_t parameters_version = 0;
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

/// The lanes of a channel on one processor get the same frames, and so do their replays. The link carries
/// each frame once.
enum class PayloadSharing : uint8_t {
  none,
  /// The receiver forgets the channel's earlier payloads, and keeps this one.
  first,
  kept,
  /// The payload is left out. It is the kept one of the same position.
  repeated,
};

/// Positions are consecutive within a lease. Decode-only units come first (for video, from a keyframe) and
/// have no result. Nor have the units outside a lane. A renderer's first result must be a keyframe.
struct Work {
  static constexpr MessageType type = 404;
  LeaseKey lease;
  Position position{};
  /// The decisions below this position are committed, so only a log that loses entries needs their results.
  Position committed_end{};
  /// With TrackConfig::analyser, the flag `fallback` means that the analysis is missing, and `withheld` that
  /// the result must therefore be a `repeated` picture.
  Unit unit;
  Bytes annotation;
};

/// Replaces Work for the video of a channel with lanes.
struct SharedWork {
  static constexpr MessageType type = 413;
  PayloadSharing sharing = PayloadSharing::none;
  /// The receiver forgets the payloads below it.
  Position first_needed_position{};
  Work work;
};

/// Results of a lease may arrive in any order.
struct WorkResult {
  static constexpr MessageType type = 405;
  static constexpr size_t base_field_count = 5;
  LeaseKey lease;
  Position position{};
  /// Any of unit_flags::stage_result and unit_flags::continued.
  uint8_t flags = 0;
  uint32_t checksum = 0;
  Bytes payload;
  /// See DecisionRecord.
  uint16_t replay_count = 0;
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

/// For a lease with bursty input: the publisher has paused, and the lease has all of its units so far.
struct PauseLease {
  static constexpr MessageType type = 414;
  LeaseKey lease;
};

/// What a set of leases reserves.
struct LeaseUsage {
  uint64_t microcores = 0;
  uint32_t track_count = 0;

  /// A `max_track_count` of zero is unlimited.
  bool is_within(uint64_t limit_microcores, uint32_t max_track_count) const {
    return microcores <= limit_microcores && (max_track_count == 0 || track_count <= max_track_count);
  }
  LeaseUsage operator+(const LeaseUsage& other) const {
    return {microcores + other.microcores, track_count + other.track_count};
  }
  LeaseUsage operator-(const LeaseUsage& other) const {
    return {microcores - other.microcores, track_count - other.track_count};
  }
};

/// The leases of one cost on a processor.
struct CostClass {
  uint64_t cost_microcores = 0;
  uint32_t track_count = 0;
  /// Of the lowest channels among them, the lowest first.
  std::vector<ChannelRank> last_ranks;
};

/// Sent to each merger when its link comes up, and within 50 ms of any change.
struct ProcessorLoad {
  static constexpr MessageType type = 409;
  static constexpr size_t base_field_count = 9;
  /// The planned and failover reservations.
  LeaseUsage reserved;
  /// The part of `reserved` that a failover may take: optional moves, and leases whose leader is silent or
  /// gone.
  LeaseUsage reclaimable;
  LeaseUsage duplicates;
  /// Of the duplicate that is preempted first.
  uint32_t min_duplicate_viewer_count = 0;
  /// The processor accepts no lease and exits once it has none.
  bool is_draining = false;
  /// A stage server is not ready yet, so the processor is the last resort.
  bool is_loading = false;
  /// What the stages have lately used beyond their reservations.
  uint64_t unreserved_microcores = 0;
  /// The part of `reserved` that planned moves are taking away.
  LeaseUsage leaving;
  /// The latest measurement found the cores saturated.
  bool is_saturated = false;
  /// `reserved` without `leaving`, from the highest cost to the lowest.
  std::vector<CostClass> cost_classes;
  /// The leases that do not fit beside the costlier ones, until they are handing over.
  std::vector<LeaseKey> displaced;
};

/// Takes over the lease of an earlier leader, whose decisions reach `watermark` in the new leader's log. Work
/// then restarts at `watermark`. The processor compares it with what the stage has already consumed: it
/// sends the results from `watermark` on once all of that has matched, and refuses the lease at a mismatch.
struct ResumeLease {
  static constexpr MessageType type = 410;
  LeaseKey lease;
  Term term{};
  /// Empty for a standby, which must have received no input.
  std::optional<Position> watermark;
};

/// The sender no longer leads the channel.
struct DetachLease {
  static constexpr MessageType type = 411;
  LeaseKey lease;
};

/// Changes what a lease reserves. The processor refuses the lease if a new kind of reservation does not fit.
struct ReserveLease {
  static constexpr MessageType type = 412;
  static constexpr size_t base_field_count = 5;
  LeaseKey lease;
  Reservation reservation = Reservation::planned;
  uint32_t viewer_count = 0;
  uint64_t cost_microcores = 0;
  bool is_leaving = false;
  ChannelRank rank;
  /// The lease was displaced, and the stage that takes over has started, so only a few more units will
  /// arrive.
  bool is_handing_over = false;

  bool operator==(const ReserveLease&) const = default;
};

inline ReserveLease get_reservation_request(const OfferLease& offer) {
  return {.lease = offer.lease,
          .reservation = offer.reservation,
          .viewer_count = offer.viewer_count,
          .cost_microcores = offer.track.cost_microcores,
          .rank = offer.rank};
}

inline bool is_preemptible(Reservation reservation) { return reservation >= Reservation::duplicate; }

inline uint64_t get_limit_microcores(Reservation reservation, uint64_t capacity_microcores) {
  double share = is_preemptible(reservation) ? duplicate_utilization_limit : planned_utilization_limit;
  if (reservation == Reservation::failover || reservation == Reservation::optional_move)
    share = failover_utilization_limit;
  return static_cast<uint64_t>(share * static_cast<double>(capacity_microcores));
}

}  // namespace tracksplit
