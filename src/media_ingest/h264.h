#pragma once

#include <string>
#include <vector>

#include "media_ingest/media_frame.h"

namespace tracksplit {

/// Returns the NAL units of an Annex B byte stream, without their start codes.
std::vector<ByteSpan> split_annex_b(ByteSpan input);

/// Turns NAL units into access units in which every keyframe can be decoded by itself.
class AccessUnitBuilder {
 public:
  /// Remembers the parameter sets among `nal_units`. Returns a frame without timestamps, or nothing if they
  /// hold no picture. Only an IDR picture whose parameter sets are known is a keyframe.
  std::optional<MediaFrame> build_frame(const std::vector<ByteSpan>& nal_units);

 private:
  /// In Annex B; the latest that arrived together.
  std::string sequence_parameter_sets_;
  std::string picture_parameter_sets_;
};

}  // namespace tracksplit
