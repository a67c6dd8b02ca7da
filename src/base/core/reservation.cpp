#include "base/core/reservation.h"

#include <algorithm>

namespace tracksplit {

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
