#include "media/h264/renditions.h"

#include "base/core/checksum.h"
#include "media/h264/nal_units.h"

namespace tracksplit::h264 {
namespace {

/// A NAL unit header of the unspecified type 31, and the rendition index. The index is never zero, so the
/// enclosed NAL unit needs no further emulation prevention.
constexpr uint8_t wrapper_header = 31;
constexpr size_t wrapper_size = 2;

using Renditions = boost::container::static_vector<Unit, max_rendition_count>;

void append_bytes(std::string& payload, std::span<const uint8_t> bytes) {
  payload.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

void set_payload(Unit& unit, Bytes payload) {
  unit.checksum = compute_checksum(payload);
  unit.payload = std::move(payload);
}

/// Returns `frame` unchanged if it has no lower rendition.
Renditions split_frame(const Unit& frame) {
  Renditions renditions{frame};
  std::array<std::string, max_rendition_count> payloads;
  for (const std::span<const uint8_t> nal_unit : split_annex_b(frame.payload)) {
    if (nal_unit[0] != wrapper_header || nal_unit.size() <= wrapper_size) continue;
    const size_t index = nal_unit[1];
    if (index == 0 || index >= max_rendition_count || index > renditions.size()) continue;
    if (renditions.size() == 1) {
      const size_t offset = nal_unit.data() - frame.payload.data();
      set_payload(renditions[0], frame.payload.slice(0, offset - std::min(offset, long_start_code.size())));
    }
    if (index == renditions.size()) renditions.emplace_back(frame).flags &= ~unit_flags::keyframe;
    const std::span<const uint8_t> enclosed = nal_unit.subspan(wrapper_size);
    if (get_type(enclosed) == NalType::idr_slice) renditions[index].flags |= unit_flags::keyframe;
    append_bytes(payloads[index].append(long_start_code), enclosed);
  }
  for (size_t index = 1; index < renditions.size(); ++index)
    set_payload(renditions[index], Bytes::copy_from(payloads[index]));
  return renditions;
}

}  // namespace

void append_rendition(std::string& payload, RenditionIndex index, std::span<const uint8_t> access_unit) {
  for (const std::span<const uint8_t> nal_unit : split_annex_b(access_unit)) {
    append_bytes(payload.append(long_start_code), std::array{wrapper_header, index});
    append_bytes(payload, nal_unit);
  }
}

boost::container::static_vector<BundleVideo, max_rendition_count> split_renditions(const BundleVideo& video) {
  std::vector<Renditions> frames;
  for (const OutputUnit& frame : video.frames) {
    // The source's own frames are passed on as they are, whatever they hold.
    const bool is_raw = frame.epochs.empty() || frame.epochs.back() == Epoch{};
    frames.push_back(is_raw ? Renditions{frame.unit} : split_frame(frame.unit));
  }
  if (frames.empty() || frames.back().size() == 1) return {};
  boost::container::static_vector<BundleVideo, max_rendition_count> result(frames.back().size());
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

}  // namespace tracksplit::h264
