#pragma once

#include <vector>

#include "base/core/sliding_window.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// When the outputs of a delayed channel release each of its consecutive bundles: at the bundle's arrival at
/// the ingest, plus the output's delay.
///
/// Late units follow either a pause of the publisher or a stall on its way. After a stall, the later ones
/// catch up, and the late ones then count from when they should have arrived. That never puts a unit ahead of
/// the pace of its source's previous one, and never applies to a delay that an operator has set.
class ReleaseSchedule {
 public:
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

  /// Adds the next bundle, which may change the release of earlier ones that are not due.
  void add_bundle(const BundleArrival& arrival, Instant now);
  void drop_bundles_before(BundleIndex index);
  /// Requires has_delay().
  const BundleArrival& get_arrival(BundleIndex index) const { return bundles_[index].arrival; }
  /// When an output without a delay of its own releases the bundle. Requires has_delay().
  Instant get_playout_time(BundleIndex index) const {
    return bundles_[index].get_start_time() + playout_delay_;
  }
  Instant get_release_time(BundleIndex index, size_t output_index) const {
    return has_delay() ? bundles_[index].get_start_time() + get_delay(output_index) : Instant::min();
  }

 private:
  /// One source in one bundle. An offset is a local time less a media time.
  struct SourceItem {
    /// Without a new unit, only the last three fields are set, from the previous bundle.
    bool has_unit = false;
    Duration arrival_offset{};
    /// The lowest one from this unit on.
    Duration min_offset{};
    /// A unit of the source has arrived well after this one. Until then, the other source's gain applies too.
    bool is_gain_measured = false;
    std::optional<SourceTime> timestamp;
    /// The delays count from `start_time`.
    Duration start_offset{};
    Instant start_time = Instant::min();

    /// How far the source has caught up since this unit.
    Duration get_gain() const { return arrival_offset - min_offset; }
  };
  struct Item {
    BundleArrival arrival;
    /// The source time since the first bundle, without forward steps of the timestamps.
    Duration media_time{};
    PerSource<SourceItem> sources;

    Instant get_start_time() const { return std::max(sources.video.start_time, sources.audio.start_time); }
  };

  /// Applies the last bundle's unit to the earlier ones that are not due yet. Returns the first that changes.
  BundleIndex lower_min_offsets(Source source, Instant now);
  /// The bundle before `index` must be up to date.
  void update_start_time(BundleIndex index, Source source);

  Duration playout_delay_;
  std::vector<Duration> output_delays_;
  Duration max_delay_;
  /// The longest stall that the delay hides.
  Duration max_advance_;
  SlidingWindow<Item> bundles_;
};

}  // namespace tracksplit
