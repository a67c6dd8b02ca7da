#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Compares what a publisher sends with the rates that its channel has reserved.
class RateEnforcer {
 public:
  void set_reserved_rates(const PerSource<SourceRate>& reserved);
  /// Continues the measurement of an `earlier` connection to the same channel.
  void continue_from(const RateEnforcer& earlier);
  /// A session is not charged for the units of the one that put the channel in excess.
  void set_session(uint64_t session_id);
  void add_unit(const Unit& unit, Instant now);

  /// Returns the rates that the channel needs if, by its timestamps, it has exceeded the reserved ones. They
  /// stay within `max_kbps` if that tolerates what it sends.
  std::optional<PerSource<SourceRate>> find_needed_rates(const PerSource<uint32_t>& max_kbps) const;
  /// True if the publisher has sent more bytes in real time than its reserved rate and a backlog allow. Its
  /// timestamps do not matter here.
  bool is_throttled(Instant now) const;
  /// The channel can send `rates` without a larger reservation and not be slowed down.
  bool is_unthrottled(const PerSource<SourceRate>& rates) const;

 private:
  /// A leaky bucket that drains in source time. Costs are in time at the reserved rate.
  struct Meter {
    void add_cost(Duration cost, Duration source_step);
    /// Returns the rate as a multiple of the reserved one, if the bucket holds over `max_burst`.
    /// `is_confirmed` means that a short measurement suffices.
    std::optional<double> find_excess_factor(Duration max_burst, bool is_confirmed = false) const;

    /// Both since the bucket was last empty.
    Duration cost_sum{};
    Duration source_time{};
  };
  /// Earlier sessions only confirm the current one's own excess, so that short sessions do not escape.
  struct MeterPair {
    /// Empties `session`, unless the channel was in excess at the start of the previous session too.
    void start_session(Duration max_burst);
    void add_cost(Duration cost, Duration source_step);
    std::optional<double> find_excess_factor(Duration max_burst) const;

    Meter session;
    Meter channel;
    bool has_started_in_excess = false;
  };
  struct SourceMeters {
    std::optional<SourceTime> last_timestamp;
    MeterPair units;
    MeterPair bytes;
  };

  Duration compute_throttle_time(size_t size) const;

  uint64_t session_id_ = 0;
  PerSource<SourceRate> reserved_;
  PerSource<SourceMeters> meters_;
  Instant throttle_end_time_ = Instant::min();
};

/// The final error for a publisher whose measured `rates` the cluster has refused with `cause`.
Error make_excess_rate_error(const PerSource<SourceRate>& rates, std::string_view cause);

}  // namespace tracksplit
