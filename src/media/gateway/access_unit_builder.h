#pragma once

#include <string>
#include <vector>

#include "media/gateway/parameter_sets.h"
#include "media/h264/loss_detector.h"

namespace tracksplit {

/// Turns the NAL units of H.264 or HEVC into frames in which every recovery point has its parameter sets.
class AccessUnitBuilder {
 public:
  AccessUnitBuilder() : AccessUnitBuilder(Codec::h264) {}

  /// Remembers the parameter sets among `nal_units`, none of which may be empty. Returns a frame without
  /// timestamps, or nothing if they hold no picture. Throws MediaError.
  std::optional<MediaFrame> build_frame(Codec codec, const std::vector<ByteSpan>& nal_units);

 private:
  /// The NAL units that have arrived without a picture and belong to the next one. Strings are in Annex B.
  struct Prefix {
    std::string picture_sets;
    std::string messages;
    bool has_recovery_message = false;
    bool has_new_sequence = false;
  };

  explicit AccessUnitBuilder(Codec codec) : parameter_sets_(codec) {}

  void defer_nal_units(const std::vector<ByteSpan>& nal_units);

  ParameterSets parameter_sets_;
  Prefix prefix_;
  h264::LossDetector loss_detector_;
};

}  // namespace tracksplit
