#include "roles/edge/release_schedule.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// A delay hides a stall of half its length, or of this if that is more.
constexpr Duration min_hidden_stall = 2s;
/// A source that catches up by more shows a stall, which may have delayed the other one too.
constexpr Duration max_jitter = 100ms;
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

void ReleaseSchedule::add_bundle(const BundleArrival& arrival, Instant now) {
  if (!has_delay()) return;
  const BundleIndex index = bundles_.get_end();
  const Item* previous = bundles_.empty() ? nullptr : &bundles_[index - 1];
  Item item{arrival};
  if (previous != nullptr) {
    // Pairing moves a bundle's timestamp by up to max_skew from that of its audio.
    const Duration step = arrival.timestamp - previous->arrival.timestamp;
    // That can also hide the step between two sessions, which the packets still show.
    const std::optional<SourceTime> previous_packet_time = previous->sources.audio.timestamp;
    const bool has_audio_step =
        arrival.units.audio && previous_packet_time &&
        arrival.units.audio->timestamp - *previous_packet_time > arrival.duration + 2 * max_skew;
    const bool is_continuous = step <= previous->arrival.duration + 2 * max_skew && !has_audio_step;
    item.media_time =
        previous->media_time + (is_continuous ? step : std::min(step, previous->arrival.duration));
  }
  for (const Source source : all_sources) {
    SourceItem& source_item = item.sources[source];
    if (previous != nullptr) source_item.timestamp = previous->sources[source].timestamp;
    const auto& unit = arrival.units[source];
    if (!unit || (unit->timestamp == source_item.timestamp && !arrival.is_delay_enforced)) continue;
    const Duration offset =
        unit->time.time_since_epoch() - item.media_time - (unit->timestamp - arrival.timestamp);
    source_item = {
        .has_unit = true, .arrival_offset = offset, .min_offset = offset, .timestamp = unit->timestamp};
  }
  bundles_.push_back(item);

  const BundleIndex first_changed =
      std::min(lower_min_offsets(Source::video, now), lower_min_offsets(Source::audio, now));
  for (BundleIndex changed = first_changed; changed <= index; ++changed) {
    for (const Source source : all_sources) update_start_time(changed, source);
  }
}

BundleIndex ReleaseSchedule::lower_min_offsets(Source source, Instant now) {
  const BundleIndex last = bundles_.get_end() - 1;
  const SourceItem& latest = bundles_[last].sources[source];
  BundleIndex first_changed = last;
  if (!latest.has_unit || bundles_[last].arrival.is_delay_enforced) return first_changed;
  const Instant latest_time = bundles_[last].arrival.units[source]->time;
  // The first bundle has no predecessor to set its pace.
  for (BundleIndex end = last; end > bundles_.get_first() + 1 && last - end < max_advanced_bundle_count;
       --end) {
    Item& item = bundles_[end - 1];
    SourceItem& earlier = item.sources[source];
    if (!earlier.has_unit) continue;
    if (earlier.is_gain_measured && earlier.min_offset <= latest.arrival_offset) break;
    if (item.get_start_time() + max_delay_ <= now) break;
    earlier.min_offset = std::min(earlier.min_offset, latest.arrival_offset);
    earlier.is_gain_measured |= latest_time > item.arrival.units[source]->time + max_jitter;
    first_changed = end - 1;
  }
  return first_changed;
}

void ReleaseSchedule::update_start_time(BundleIndex index, Source source) {
  Item& item = bundles_[index];
  SourceItem& unit = item.sources[source];
  const SourceItem previous =
      index == bundles_.get_first() ? SourceItem{} : bundles_[index - 1].sources[source];
  if (!unit.has_unit) {
    unit.start_offset = previous.start_offset;
    unit.start_time = previous.start_time;
    return;
  }
  Duration advance{};
  if (previous.timestamp && !item.arrival.is_delay_enforced) {
    const Duration shared_gain = std::max(item.sources.video.get_gain(), item.sources.audio.get_gain());
    const Duration lateness = std::max(unit.arrival_offset - previous.start_offset, 0us);
    const bool shares_gain = !unit.is_gain_measured && shared_gain > max_jitter;
    advance = std::min({shares_gain ? shared_gain : unit.get_gain(), lateness, max_advance_});
  }
  unit.start_offset = unit.arrival_offset - advance;
  unit.start_time = item.arrival.units[source]->time - advance;
}

void ReleaseSchedule::drop_bundles_before(BundleIndex index) {
  // The last dropped bundle still sets the pace of the next.
  if (has_delay() && index > bundles_.get_first()) bundles_.drop_before(index - 1);
}

}  // namespace tracksplit
