#pragma once

#include "media/stages/clip.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Returns 30 bundles per second of a 160x90 picture and a mono tone of 44.1 kHz.
inline std::vector<Bundle> generate_bundles(const ClipDirectory& directory, int duration_s,
                                            const std::string& encoder_arguments) {
  const std::string duration = " -t " + std::to_string(duration_s);
  const std::vector<Unit> frames = directory.generate_units(
      "-f lavfi -i testsrc2=s=160x90:r=30 -c:v libx264 -preset veryfast -sc_threshold 0 " +
      encoder_arguments + duration);
  std::vector<Unit> packets = directory.generate_units("-f lavfi -i sine -c:a aac" + duration);
  const Duration video_origin = frames.front().timestamp.time_since_epoch();
  const Duration audio_origin = packets.front().timestamp.time_since_epoch();
  std::vector<Bundle> bundles;
  auto packet = packets.begin();
  for (Unit frame : frames) {
    frame.timestamp -= video_origin;
    Bundle& bundle =
        bundles.emplace_back(Bundle{.index = bundles.size(), .video = {.frames = {{.unit = frame}}}});
    for (; packet != packets.end() && packet->timestamp - audio_origin < frame.timestamp + 16ms; ++packet) {
      packet->timestamp -= audio_origin;
      bundle.audio.packets.push_back({.unit = *packet});
    }
  }
  return bundles;
}

}  // namespace tracksplit
