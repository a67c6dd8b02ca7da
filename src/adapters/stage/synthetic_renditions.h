#pragma once

// The lower renditions of synthetic video, with about the rates and keyframes of the bundled stages':
//
//   result payload = best rendition, each lower rendition, trailer
//   lower rendition = keystream(derive_rendition_key(result key, index)), of compute_rendition_size(...)
//
// The trailer has the sizes and keyframe flags, and ends with a magic number.

#include "base/core/hash.h"
#include "base/core/rendition_split.h"

namespace tracksplit {

/// In both functions, `index` is from 1 to max_rendition_count - 1.
constexpr uint64_t derive_rendition_key(uint64_t result_key, RenditionIndex index) {
  return combine_keys(result_key, index);
}
size_t compute_rendition_size(RenditionIndex index, Duration frame_duration, bool is_keyframe);

/// Makes the lower renditions of one lease's consecutive frames.
class SyntheticRenditionEncoder {
 public:
  /// Returns the result payload of `input`. The caller fills its first `input.payload.size()` bytes with the
  /// best rendition, to which `is_keyframe` refers.
  Bytes encode_frame(const Unit& input, uint64_t result_key, bool is_keyframe);

 private:
  SourceTime lowest_keyframe_time_;
};

/// A SplitFrame.
FrameRenditions split_synthetic_frame(const Unit& frame);

}  // namespace tracksplit
