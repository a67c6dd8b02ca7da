#pragma once

#include "base/core/unit.h"
#include "media/gateway/clip/ffmpeg_process.h"

namespace tracksplit {

/// ffmpeg follows a live HLS stream from its first segment to its end, as a player does.
class HlsRecording {
 public:
  HlsRecording(const std::string& url, size_t language_count);

  bool is_running() { return player_.is_running(); }
  /// These two block until the stream has ended.
  std::string get_errors() { return player_.get_errors(); }
  /// The video, and the audio of one language, with the timestamps that ffmpeg found.
  PerSource<std::vector<Unit>> read_units(size_t language_index);

 private:
  struct Track {
    TemporaryFile payloads;
    TemporaryFile packet_list;
  };

  std::string format_arguments(const std::string& url) const;
  static std::vector<Unit> read_track(const Track& track, Source source);

  Track video_;
  std::vector<Track> audio_;
  FfmpegProcess player_;
};

}  // namespace tracksplit
