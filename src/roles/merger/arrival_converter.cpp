#include "roles/merger/arrival_converter.h"

namespace tracksplit {

ArrivalConverter::ArrivalConverter(Runtime& runtime, NodeClocks& clocks, const Stamps& last_stamps,
                                   BundleIndex bundle_end)
    : runtime_(runtime),
      clocks_(clocks),
      start_time_(runtime.read_clocks().monotonic_time),
      inherited_bundle_end_(bundle_end) {
  // The earlier units of an unmeasured clock thus keep their distance from the last one.
  for (const Source source : all_sources) {
    if (last_stamps[source]) clocks.add_bound(last_stamps[source]->time, start_time_);
  }
}

std::optional<Instant> ArrivalConverter::find_arrival_time(const Stamps& stamps, bool is_inherited) const {
  std::optional<Instant> latest_time;
  for (const Source source : all_sources) {
    if (!stamps[source]) continue;
    const ClockReading& reading = stamps[source]->time;
    // Only an earlier release has logged units without a clock.
    const Instant receipt_time =
        is_inherited || reading.clock == ClockId::none ? start_time_ : runtime_.read_clocks().monotonic_time;
    latest_time = std::max(latest_time, std::optional(clocks_.convert_to_local_time(reading, receipt_time)));
  }
  return latest_time;
}

bool ArrivalConverter::is_due(const Stamps& stamps, Duration delay) const {
  return find_arrival_time(stamps, /*is_inherited=*/false).value_or(start_time_) + delay <= runtime_.now();
}

BundleArrival ArrivalConverter::describe_arrival(const VideoRelease& release, Duration max_delay) const {
  const Instant time = find_arrival_time(release.arrivals, release.bundle < inherited_bundle_end_)
                           .value_or(runtime_.now() - max_delay);
  const ClockReading send_time = clocks_.read_own_clock();
  const auto& [video, audio] = release.arrivals;
  return {.send_time = send_time,
          .unix_time = clocks_.convert_to_unix_time(time),
          .is_delay_enforced = (video && video->is_delay_enforced) || (audio && audio->is_delay_enforced),
          .timestamp = release.timestamp,
          .duration = release.duration};
}

}  // namespace tracksplit
