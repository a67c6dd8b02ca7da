#pragma once

#include <memory>

#include "hls/cmaf_muxer.h"
#include "protocol/client_messages.h"

namespace tracksplit {

/// Media time is source time plus a margin, because MP4 and WebVTT have no negative times.
inline Duration to_media_time(SourceTime time) { return time.time_since_epoch() + 10s; }

struct MediaSpan {
  Duration start{};
  Duration end{};
};

/// The span of the bundle's frame, or else of its audio; empty if it has only captions.
std::optional<MediaSpan> get_media_span(const Bundle& bundle);
/// A player can start at this bundle, whatever came before.
bool is_random_access_point(const Bundle& bundle);

/// The bundles of one HLS partial segment.
struct PartInput {
  /// Empty in a gap of the timeline.
  std::vector<Bundle> bundles;
  MediaSpan span;
  bool starts_segment = false;

  int get_sequence_number() const { return static_cast<int>(span.start / 1ms % INT32_MAX) + 1; }
};

struct PackagedPart {
  /// Empty if the part has no sample or cue.
  Bytes data;
  /// If the part starts a CMAF segment: its initialization section and RFC 6381 codec name.
  Bytes header;
  std::string codec;
  bool is_independent = true;
  /// The union of the units' flags.
  uint8_t flags = 0;
  /// False while the result may depend on bundles before the first that the packager saw.
  bool is_reproducible = true;
};

/// Turns one track of consecutive bundles into parts. Packagers that started at different bundles produce the
/// same bytes once both have seen `max_memory` of media, unless they say otherwise.
class Packager {
 public:
  static constexpr Duration max_memory = 4s;

  virtual ~Packager() = default;
  /// Throws std::runtime_error for media that cannot be muxed.
  virtual PackagedPart package_part(const PartInput& input) = 0;
};

/// Substitutes black frames for withheld or missing video, so that players go on with the audio.
std::unique_ptr<Packager> make_video_packager(const CmafMuxer& muxer);
/// Keeps the samples continuous, with silence for missing audio.
std::unique_ptr<Packager> make_audio_packager(const CmafMuxer& muxer);
/// Produces WebVTT cues without the file header.
std::unique_ptr<Packager> make_caption_packager();

}  // namespace tracksplit
