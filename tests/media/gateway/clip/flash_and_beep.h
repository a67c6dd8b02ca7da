#pragma once

// A clip with a white flash and a beep at the same moment of every second, and a check of their alignment.

#include <set>
#include <string>
#include <vector>

#include "base/core/unit.h"

namespace tracksplit {

struct ClipOptions {
  double duration_s = 4;
  std::string frame_rate = "30";
  int b_frame_count = 0;
  int sample_rate = 48000;
  int channel_count = 2;
  bool is_real_time = true;
  /// Further ffmpeg output options, which may override the defaults.
  std::string extra_arguments;
};

/// Returns the ffmpeg arguments that encode the clip and send it to an rtmp:// or srt:// URL, or write it to
/// a transport stream file.
std::string format_clip_arguments(const ClipOptions& options, const std::string& url);

struct ClipAnalysis {
  /// What ffmpeg printed while decoding, and any mismatch between units and decoded frames.
  std::string errors;
  /// The timestamps of all pictures that are shown and white.
  std::set<SourceTime> white_picture_times;
  std::vector<SourceTime> flash_times;
  std::vector<SourceTime> beep_times;
  /// The peak of each beep, in 8-bit samples.
  std::vector<int> beep_amplitudes;

  /// The largest distance from a flash to the nearest beep.
  Duration get_max_skew() const;
};

/// Decodes the units with ffmpeg. Decode-only units are fed to the decoder, and their pictures ignored.
ClipAnalysis analyze_clip(const PerSource<std::vector<Unit>>& units);

}  // namespace tracksplit
