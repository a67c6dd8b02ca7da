#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// What the edges have reported of each channel's HTTP viewers in the last minute.
class PlaybackStatistics {
 public:
  void add_activity(ChannelId channel, const PlaybackActivity& activity, Instant now);
  /// Forgets what is older than a minute at `now`, from which the getters then count back.
  void advance_time(Instant now);

  /// An HLS viewer has no connection, so this is the media time that is watched per second. Edges do not see
  /// what a CDN serves, and stock players send no reports, so the larger of the two figures counts.
  uint32_t estimate_hls_viewers(ChannelId channel) const;
  /// Returns an object with those of `startup_ms`, `player_delay_ms`, `freezes_per_hour` and `frozen_ratio`
  /// that players have reported.
  nlohmann::json describe_playback(ChannelId channel) const;
  /// Of all channels, as the counters of a StatusDocument.
  nlohmann::json get_counters() const;

 private:
  struct Bucket {
    int64_t index = 0;
    PlaybackActivity sum;
  };

  /// Of the complete buckets within `window`.
  PlaybackActivity sum_buckets(ChannelId channel, Duration window) const;

  std::map<ChannelId, std::deque<Bucket>> buckets_;
  int64_t open_index_ = 0;
  PlaybackActivity total_;
};

}  // namespace tracksplit
