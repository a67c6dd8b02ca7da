#pragma once

#include <memory>

#include "base/core/picture_size.h"
#include "media/cmaf/cmaf_muxer.h"
#include "media/cmaf/media_time.h"

namespace tracksplit {

/// The bundles of one HLS partial segment.
struct PartInput {
  /// Empty in a gap of the timeline.
  std::vector<Bundle> bundles;
  MediaSpan span;
  bool starts_segment = false;
  /// If it starts a segment: the state before its first bundle.
  TimelineState timeline;

  int get_sequence_number() const { return static_cast<int>(span.start / 1ms % INT32_MAX) + 1; }
};

struct PackagedPart {
  /// Empty if the part has no sample or cue.
  Bytes data;
  /// If the part starts a CMAF segment: its initialization section and RFC 6381 codec name.
  Bytes header;
  std::string codec;
  /// If it starts a segment of video, or of audio.
  PictureSize picture_size;
  Duration frame_duration{};
  int channel_count = 0;
  bool is_independent = true;
  /// The union of the units' flags.
  uint8_t flags = 0;
  /// A sample does not start where the previous one ended, so a player that counts samples must
  /// resynchronize.
  bool has_audio_shift = false;
  /// False while the result may depend on bundles before the first that the packager saw.
  bool is_reproducible = true;

  bool needs_mark() const {
    return has_audio_shift || (flags & (unit_flags::fallback | unit_flags::repeated)) != 0;
  }
};

/// No part is longer.
inline constexpr Duration max_part_duration = 270ms;

/// Turns one track of consecutive bundles into parts. Packagers that started at different bundles produce the
/// same bytes once both have seen `max_memory` of media, except in parts with is_reproducible=false.
class Packager {
 public:
  static constexpr Duration max_memory = 4s;

  virtual ~Packager() = default;
  virtual std::unique_ptr<Packager> clone() const = 0;
  /// Shows a channel's first bundles, before any is packaged, until this returns true.
  virtual bool preview_bundle(const Bundle& /*bundle*/) { return true; }
  /// Throws std::runtime_error for media that cannot be muxed.
  virtual PackagedPart package_part(const PartInput& input) = 0;
};

/// After this much audio without a frame or a held picture, the video is black. The last picture will leave
/// the output, and an edge that starts later must produce the same bytes. By then a merger requires a
/// keyframe anyway.
inline constexpr Duration max_picture_hold = 15s;

/// Repeats the last picture while there is no frame, and substitutes black frames for withheld video and
/// before the first keyframe, so that players go on with the audio.
std::unique_ptr<Packager> make_video_packager(const CmafMuxer& muxer);
/// Keeps the samples continuous, with silence for missing audio.
std::unique_ptr<Packager> make_audio_packager(const CmafMuxer& muxer);
inline constexpr std::string_view caption_header = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n";
/// Produces WebVTT cues without caption_header.
std::unique_ptr<Packager> make_caption_packager();

}  // namespace tracksplit
