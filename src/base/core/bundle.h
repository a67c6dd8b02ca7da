#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "base/core/channel_config.h"

namespace tracksplit {

enum class FallbackReason : uint8_t {
  none = 0,
  deadline = 1,
  no_processor = 2,
  stage_error = 3,
  /// Only servers up to 0.4.0 send it.
  salvage = 4
};

/// A unit as viewers receive it. Sequence, timestamp and duration are those of the source unit.
struct OutputUnit {
  Unit unit;
  /// The lease epoch of each stage from the source to this track; zero where the stage passed its input on.
  boost::container::static_vector<Epoch, max_stage_depth> epochs;
  /// The reason of the first stage that fell back.
  FallbackReason fallback_reason = FallbackReason::none;

  bool operator==(const OutputUnit&) const = default;
};

/// The part of a bundle that differs between outputs.
struct BundleAudio {
  std::vector<OutputUnit> packets;
  /// Caption units up to this bundle's audio that no earlier bundle of the output carried.
  std::vector<OutputUnit> captions;

  bool operator==(const BundleAudio&) const = default;
};

/// The part of a bundle that all outputs share.
struct BundleVideo {
  /// Empty if the video is absent. Otherwise the last unit is the bundle's frame, and any before it are the
  /// decode-only raw frames since the source keyframe, which start a fallback span.
  std::vector<OutputUnit> frames;

  /// The first frame exists and needs no earlier bundle.
  bool is_independent() const {
    return !frames.empty() && frames.front().unit.has_flag(unit_flags::keyframe | unit_flags::withheld);
  }
  bool operator==(const BundleVideo&) const = default;
};

}  // namespace tracksplit
