#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Reduces the ranges that an edge names to those that the viewer has not received from an earlier
/// generation.
class LossFilter {
 public:
  /// Returns the ranges to report before `bundle`. `loss` has preceded it, and `received` excludes it.
  UnitsLost add_bundle(const Bundle& bundle, UnitsLost loss, const TrackTimestamps& received) {
    for (LostRange& range : loss.ranges) {
      if (range.source == Source::video) {
        omit_until(range, received.frame);
        continue;
      }
      // Only the first caption will show that the output has any, and that those of this audio are lost.
      if (!received.caption && first_packet_time_ && first_packet_time_ < range.end_timestamp)
        caption_loss_ = {Source::audio, std::max(range.first_timestamp, *first_packet_time_),
                         range.end_timestamp};
      omit_until(range, received.caption ? std::min(received.packet, received.caption) : received.packet);
    }
    if (caption_loss_ && !bundle.audio.captions.empty())
      loss.ranges.push_back(*std::exchange(caption_loss_, std::nullopt));
    if (!first_packet_time_ && !bundle.audio.packets.empty())
      first_packet_time_ = bundle.audio.packets.front().unit.timestamp;
    std::erase_if(loss.ranges,
                  [](const LostRange& range) { return range.first_timestamp >= range.end_timestamp; });
    return loss;
  }

 private:
  static void omit_until(LostRange& range, std::optional<SourceTime> timestamp) {
    if (timestamp) range.first_timestamp = std::max(range.first_timestamp, *timestamp + 1us);
  }

  std::optional<SourceTime> first_packet_time_;
  std::optional<LostRange> caption_loss_;
};

}  // namespace tracksplit
