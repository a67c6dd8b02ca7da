#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Reduces the ranges that an edge names to those that the viewer has not received from an earlier
/// generation.
class LossFilter {
 public:
  /// Returns the ranges to report before `bundle`. `loss` has preceded it, and `received` excludes it.
  UnitsLost add_bundle(const Bundle& bundle, UnitsLost loss, const TrackTimestamps& received) {
    std::erase_if(loss.ranges, [this](const LostRange& range) { return !add_named_range(range); });
    for (LostRange& range : loss.ranges) {
      if (range.source == Source::video) {
        omit_until(range, received.frame);
        continue;
      }
      // Only the first caption will show that the output has any, and that those of this audio are lost.
      if (!received.caption && first_packet_time_ && first_packet_time_ < range.end_timestamp)
        add_caption_loss(std::max(range.first_timestamp, *first_packet_time_), range.end_timestamp);
      omit_until(range, received.caption ? std::min(received.packet, received.caption) : received.packet);
    }
    if (!bundle.audio.captions.empty())
      std::ranges::copy(std::exchange(caption_losses_, {}), std::back_inserter(loss.ranges));
    if (!first_packet_time_ && !bundle.audio.packets.empty())
      first_packet_time_ = bundle.audio.packets.front().unit.timestamp;
    std::erase_if(loss.ranges,
                  [](const LostRange& range) { return range.first_timestamp >= range.end_timestamp; });
    return loss;
  }

 private:
  /// An output without captions never reports these, so the last range absorbs any further ones.
  static constexpr size_t max_caption_loss_count = 16;

  /// Returns false for an audio range that a join point has repeated for new viewers.
  bool add_named_range(const LostRange& range) {
    if (range.source == Source::video) return true;
    if (std::ranges::count(named_ranges_, range) != 0) return false;
    if (named_ranges_.size() == max_caption_loss_count) named_ranges_.erase(named_ranges_.begin());
    named_ranges_.push_back(range);
    return true;
  }
  void add_caption_loss(SourceTime first_timestamp, SourceTime end_timestamp) {
    if (caption_losses_.size() < max_caption_loss_count)
      return caption_losses_.push_back({Source::audio, first_timestamp, end_timestamp});
    LostRange& last = caption_losses_.back();
    last.first_timestamp = std::min(last.first_timestamp, first_timestamp);
    last.end_timestamp = std::max(last.end_timestamp, end_timestamp);
  }
  static void omit_until(LostRange& range, std::optional<SourceTime> timestamp) {
    if (timestamp) range.first_timestamp = std::max(range.first_timestamp, *timestamp + 1us);
  }

  std::optional<SourceTime> first_packet_time_;
  std::vector<LostRange> caption_losses_;
  std::vector<LostRange> named_ranges_;
};

}  // namespace tracksplit
