#pragma once

#include <mutex>

#include "base/http/http_message.h"
#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// Sums by channel what an edge's HTTP threads learn of their viewers. Thread-safe.
class PlaybackMeter {
 public:
  void add_served_video(const std::string& channel, Duration duration);
  /// Answers POST /live/CHANNEL/report, whose parameters docs/integrating/player.md lists.
  HttpResponse add_report(const std::string& channel, const std::map<std::string, std::string>& parameters);
  /// Returns the sums since the previous call.
  std::vector<PlaybackActivity> take_activities();

 private:
  void add_activity(const PlaybackActivity& activity);

  std::mutex mutex_;
  std::map<std::string, PlaybackActivity> activities_;
};

}  // namespace tracksplit
