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

Instant ArrivalConverter::convert_stamp(const ArrivalStamp& stamp, bool is_inherited) const {
  // Only an earlier release has logged units without a clock.
  is_inherited |= stamp.time.clock == ClockId::none;
  return clocks_.convert_to_local_time(stamp.time,
                                       is_inherited ? start_time_ : runtime_.read_clocks().monotonic_time);
}

bool ArrivalConverter::is_due(const Stamps& stamps, Duration delay) const {
  // The checkpoints of an earlier release have no stamps.
  if (!stamps.video && !stamps.audio) return start_time_ + delay <= runtime_.now();
  return std::ranges::all_of(all_sources, [&](Source source) {
    return !stamps[source] ||
           convert_stamp(*stamps[source], /*is_inherited=*/false) + delay <= runtime_.now();
  });
}

SentArrival ArrivalConverter::describe_arrival(const VideoRelease& release) const {
  BundleArrival arrival{
      .is_delay_enforced = false, .timestamp = release.timestamp, .duration = release.duration};
  const PerSource<SourceTime> timestamps{release.timestamp, release.last_packet_timestamp};
  for (const Source source : all_sources) {
    const std::optional<ArrivalStamp>& stamp = release.arrivals[source];
    if (!stamp) continue;
    arrival.units[source] = {convert_stamp(*stamp, release.bundle < inherited_bundle_end_),
                             timestamps[source]};
    arrival.is_delay_enforced |= stamp->is_delay_enforced;
  }
  return make_sent_arrival(clocks_, arrival);
}

}  // namespace tracksplit
