#pragma once

#include <map>
#include <string>
#include <vector>

#include "media/gateway/media_frame.h"
#include "media/h264/loss_detector.h"

namespace tracksplit {

/// Turns the NAL units of H.264 or HEVC into frames in which every recovery point has its parameter sets.
class AccessUnitBuilder {
 public:
  /// Remembers the parameter sets among `nal_units`, none of which may be empty. Returns a frame without
  /// timestamps, or nothing if they hold no picture. Throws MediaError.
  std::optional<MediaFrame> build_frame(Codec codec, const std::vector<ByteSpan>& nal_units);

 private:
  Codec codec_ = Codec::h264;
  /// In Annex B, by NAL unit type; the latest that arrived together.
  std::map<int, std::string> parameter_sets_;
  h264::LossDetector loss_detector_;
};

}  // namespace tracksplit
