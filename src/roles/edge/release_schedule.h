#pragma once

#include <vector>

#include "base/core/identifiers.h"
#include "base/core/sliding_window.h"
#include "base/core/unit.h"

namespace tracksplit {

/// When the outputs of a delayed channel release each of its consecutive bundles: at the bundle's arrival at
/// the ingest, plus the output's delay.
///
/// Late bundles follow either a pause of the publisher or a stall on its way. After a stall, the later ones
/// catch up, and the late ones then count from when they should have arrived. That never puts a bundle ahead
/// of the pace of its predecessor, and never applies to a delay that an operator has set.
class ReleaseSchedule {
 public:
  /// A BundleArrival in local time.
  struct Arrival {
    Instant time;
    bool is_delay_enforced = true;
    SourceTime timestamp;
    Duration duration{};
  };

  /// `output_delays` add to `playout_delay`, and may be empty.
  explicit ReleaseSchedule(BundleIndex first_index, Duration playout_delay = {},
                           std::vector<Duration> output_delays = {});

  /// Without any delay, nothing is stored and every bundle is due.
  bool has_delay() const { return max_delay_ > 0us; }
  Duration get_playout_delay() const { return playout_delay_; }
  const std::vector<Duration>& get_output_delays() const { return output_delays_; }
  Duration get_delay(size_t output_index) const {
    return playout_delay_ + (output_delays_.empty() ? 0us : output_delays_[output_index]);
  }

  /// Adds the next bundle, which may advance the release of earlier ones.
  void add_bundle(const Arrival& arrival, Instant now);
  void drop_bundles_before(BundleIndex index);
  /// Requires has_delay().
  const Arrival& get_arrival(BundleIndex index) const { return bundles_[index].arrival; }
  Instant get_release_time(BundleIndex index, size_t output_index) const {
    return has_delay() ? bundles_[index].start_time + get_delay(output_index) : Instant::min();
  }

 private:
  struct Item {
    Arrival arrival;
    /// The source time since the first bundle, without forward steps of the timestamps.
    Duration media_time{};
    /// The lowest difference between arrival and `media_time`, from this bundle on.
    Duration min_offset{};
    /// From which the delays count.
    Instant start_time;
  };

  /// The bundle before `index` must be up to date.
  void update_start_time(BundleIndex index);

  Duration playout_delay_;
  std::vector<Duration> output_delays_;
  Duration max_delay_;
  /// The longest stall that the delay hides.
  Duration max_advance_;
  SlidingWindow<Item> bundles_;
};

}  // namespace tracksplit
