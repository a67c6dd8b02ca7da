#include "base/core/rendition_split.h"

#include "base/core/checksum.h"

namespace tracksplit {

VideoRenditions split_renditions(const BundleVideo& video, SplitFrame split_frame) {
  std::vector<FrameRenditions> frames;
  for (const OutputUnit& frame : video.frames) {
    // The source's own frames are passed on as they are, whatever they hold.
    const bool is_raw = frame.epochs.empty() || frame.epochs.back() == Epoch{};
    frames.push_back(is_raw ? FrameRenditions{frame.unit} : split_frame(frame.unit));
    if (frames.back().size() == 1) continue;
    for (Unit& unit : frames.back()) unit.checksum = compute_checksum(unit.payload);
  }
  if (frames.empty() || frames.back().size() == 1) return {};
  VideoRenditions result(frames.back().size());
  for (size_t index = 0; index < result.size(); ++index) {
    for (size_t frame_index = 0; frame_index < frames.size(); ++frame_index) {
      const Unit& unit = frames[frame_index][std::min(index, frames[frame_index].size() - 1)];
      // A lower rendition may have a later keyframe, and then needs fewer decode-only frames.
      if (index > 0 && unit.has_flag(unit_flags::keyframe)) result[index].frames.clear();
      result[index].frames.emplace_back(video.frames[frame_index]).unit = unit;
    }
  }
  return result;
}

}  // namespace tracksplit
