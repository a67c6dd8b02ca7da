#include "base/core/reservation.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {

std::optional<std::string> describe_invalid_rates(const PerSource<SourceRate>& rates) {
  constexpr Duration min_unit_interval = 2ms;
  constexpr PerSource<uint32_t> max_source_kbps{.video = 200'000, .audio = 10'000};
  if (!rates.video.is_present() && !rates.audio.is_present())
    return "the channel declares neither a video nor an audio rate";
  for (const Source source : all_sources) {
    const SourceRate& rate = rates[source];
    const std::string_view name = source == Source::video ? "video" : "audio";
    if (rate.unit_interval != 0us &&
        (rate.unit_interval < min_unit_interval || rate.unit_interval > max_unit_duration)) {
      return fmt::format("{} unit_interval_us={} is neither 0 nor within {} to {}", name,
                         rate.unit_interval.count(), min_unit_interval.count(), max_unit_duration.count());
    }
    if (rate.kbps > max_source_kbps[source])
      return fmt::format("{} kbps={} exceeds max_kbps={}", name, rate.kbps, max_source_kbps[source]);
  }
  return std::nullopt;
}

ChannelRequest combine_reservations(ChannelRequest reserved, const ChannelRequest& request) {
  for (const Source source : all_sources) {
    SourceRate& rate = reserved.rates[source];
    if (!rate.is_present() || !request.rates[source].is_present()) continue;
    rate.unit_interval = std::min(rate.unit_interval, request.rates[source].unit_interval);
    rate.kbps = std::max(rate.kbps, request.rates[source].kbps);
  }
  if (request.picture_size &&
      request.picture_size->get_pixel_count() > reserved.get_picture_size().get_pixel_count())
    reserved.picture_size = request.picture_size;
  return reserved;
}

void adopt_reservation(ChannelConfig& config, const ChannelConfig& other) {
  config.request = combine_reservations(config.request, other.request);
  for (TrackConfig& track : config.tracks) {
    const auto raised = std::ranges::find(other.tracks, track.name, &TrackConfig::name);
    if (raised == other.tracks.end()) continue;
    track.stage.cpu_per_unit = std::max(track.stage.cpu_per_unit, raised->stage.cpu_per_unit);
    track.cost_microcores = std::max(track.cost_microcores, raised->cost_microcores);
  }
}

}  // namespace tracksplit
