#pragma once

#include <map>

#include "channel/merge/output_merger.h"

namespace tracksplit {

/// Gives the bundles of a salvage, which is built from bare units, the arrival stamps of those units.
class SalvageStamps {
 public:
  void add_unit(const Unit& unit, const ArrivalStamp& arrival) {
    stamps_[unit.source][unit.timestamp] = arrival;
  }

  std::vector<Release> stamp_releases(std::vector<Release> releases) const {
    std::map<BundleIndex, VideoRelease*> videos;
    for (Release& release : releases) {
      if (auto* video = std::get_if<VideoRelease>(&release)) {
        videos[video->bundle] = video;
        video->arrivals = {.video = find_last_stamp(video->video.frames)};
      } else if (const auto* audio = std::get_if<AudioRelease>(&release)) {
        videos.at(audio->bundle)->arrivals.audio = find_last_stamp(audio->audio.packets);
      }
    }
    return releases;
  }

 private:
  std::optional<ArrivalStamp> find_last_stamp(const std::vector<OutputUnit>& units) const {
    if (units.empty()) return std::nullopt;
    return stamps_[units.back().unit.source].at(units.back().unit.timestamp);
  }

  PerSource<std::map<SourceTime, ArrivalStamp>> stamps_;
};

}  // namespace tracksplit
