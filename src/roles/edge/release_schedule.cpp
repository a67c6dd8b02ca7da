#include "roles/edge/release_schedule.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// A delay hides a stall of half its length, or of this if that is more.
constexpr Duration min_hidden_stall = 2s;
/// Bounds the work for each bundle of a publisher that keeps sending faster than real time.
constexpr BundleIndex max_advanced_bundle_count = 2048;

}  // namespace

ReleaseSchedule::ReleaseSchedule(BundleIndex first_index, Duration playout_delay,
                                 std::vector<Duration> output_delays)
    : playout_delay_(playout_delay),
      output_delays_(std::move(output_delays)),
      max_delay_(playout_delay + (output_delays_.empty() ? 0us : std::ranges::max(output_delays_))),
      // An output delay alone promises no minimum, but only hides its stages' latency.
      max_advance_(playout_delay > 0us ? std::max(playout_delay / 2, min_hidden_stall) : max_delay_),
      bundles_(first_index) {}

void ReleaseSchedule::add_bundle(const Arrival& arrival, Instant now) {
  if (!has_delay()) return;
  const BundleIndex index = bundles_.get_end();
  Duration media_time{};
  if (!bundles_.empty()) {
    // Pairing moves a bundle's timestamp by up to max_skew from that of its audio.
    const Item& previous = bundles_[index - 1];
    const Duration step = arrival.timestamp - previous.arrival.timestamp;
    const bool is_continuous = step <= previous.arrival.duration + 2 * max_skew;
    media_time = previous.media_time + (is_continuous ? step : previous.arrival.duration);
  }
  const Duration offset = arrival.time.time_since_epoch() - media_time;
  bundles_.push_back({arrival, media_time, offset});

  BundleIndex first_changed = index;
  // A bundle without units shows no progress. The first bundle has no predecessor to set its pace.
  for (; arrival.duration > 0us && first_changed > bundles_.get_first() + 1 &&
         index - first_changed < max_advanced_bundle_count;
       --first_changed) {
    Item& earlier = bundles_[first_changed - 1];
    if (earlier.min_offset <= offset || earlier.start_time + max_delay_ <= now) break;
    earlier.min_offset = offset;
  }
  for (; first_changed <= index; ++first_changed) update_start_time(first_changed);
}

void ReleaseSchedule::update_start_time(BundleIndex index) {
  Item& item = bundles_[index];
  item.start_time = item.arrival.time;
  if (item.arrival.is_delay_enforced || index == bundles_.get_first()) return;
  const Item& previous = bundles_[index - 1];
  const Instant paced_time = previous.start_time + (item.media_time - previous.media_time);
  const Instant earliest_time =
      std::max({paced_time, Instant(item.min_offset + item.media_time), item.arrival.time - max_advance_});
  item.start_time = std::min(earliest_time, item.arrival.time);
}

void ReleaseSchedule::drop_bundles_before(BundleIndex index) {
  // The last dropped bundle still sets the pace of the next.
  if (has_delay() && index > bundles_.get_first()) bundles_.drop_before(index - 1);
}

}  // namespace tracksplit
