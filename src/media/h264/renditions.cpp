#include "media/h264/renditions.h"

#include "media/h264/nal_units.h"

namespace tracksplit::h264 {
namespace {

/// A NAL unit header of the unspecified type 31, and the rendition index. The index is never zero, so the
/// enclosed NAL unit needs no further emulation prevention.
constexpr uint8_t wrapper_header = 31;
constexpr size_t wrapper_size = 2;

void append_bytes(std::string& payload, std::span<const uint8_t> bytes) {
  payload.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

}  // namespace

FrameRenditions split_frame(const Unit& frame) {
  FrameRenditions renditions{frame};
  std::array<std::string, max_rendition_count> payloads;
  for (const std::span<const uint8_t> nal_unit : split_annex_b(frame.payload)) {
    if (nal_unit[0] != wrapper_header || nal_unit.size() <= wrapper_size) continue;
    const size_t index = nal_unit[1];
    if (index == 0 || index >= max_rendition_count || index > renditions.size()) continue;
    if (renditions.size() == 1) {
      const size_t offset = nal_unit.data() - frame.payload.data();
      renditions[0].payload = frame.payload.slice(0, offset - std::min(offset, long_start_code.size()));
    }
    if (index == renditions.size()) renditions.emplace_back(frame).flags &= ~unit_flags::keyframe;
    const std::span<const uint8_t> enclosed = nal_unit.subspan(wrapper_size);
    if (get_type(enclosed) == NalType::idr_slice) renditions[index].flags |= unit_flags::keyframe;
    append_bytes(payloads[index].append(long_start_code), enclosed);
  }
  for (size_t index = 1; index < renditions.size(); ++index)
    renditions[index].payload = Bytes::copy_from(payloads[index]);
  return renditions;
}

void append_rendition(std::string& payload, RenditionIndex index, std::span<const uint8_t> access_unit) {
  for (const std::span<const uint8_t> nal_unit : split_annex_b(access_unit)) {
    append_bytes(payload.append(long_start_code), std::array{wrapper_header, index});
    append_bytes(payload, nal_unit);
  }
}

}  // namespace tracksplit::h264
