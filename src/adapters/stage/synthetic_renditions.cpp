#include "adapters/stage/synthetic_renditions.h"

#include <cstring>

#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_payload.h"

namespace tracksplit {
namespace {

constexpr uint64_t trailer_magic = 0x9d3f'52c1'7be4'08a6;
constexpr int keyframe_size_ratio = 4;
/// Of the mean frame size. It leaves room for the lowest rendition's keyframes at 30 frames/s.
constexpr double delta_frame_share = 0.83;

struct Trailer {
  struct Rendition {
    uint32_t size = 0;
    uint32_t flags = 0;
  };

  size_t get_appended_size() const {
    size_t size = sizeof(Trailer);
    for (const Rendition& rendition : renditions) size += rendition.size;
    return size;
  }

  std::array<Rendition, lower_renditions.size()> renditions;
  uint64_t magic = trailer_magic;
};

}  // namespace

size_t compute_rendition_size(RenditionIndex index, Duration frame_duration, bool is_keyframe) {
  const double mean_size = lower_renditions.at(index - 1).max_kbps * to_seconds(frame_duration) * 1000 / 8;
  return static_cast<size_t>(1 + delta_frame_share * mean_size) * (is_keyframe ? keyframe_size_ratio : 1);
}

Bytes SyntheticRenditionEncoder::encode_frame(const Unit& input, uint64_t result_key, bool is_keyframe) {
  const bool is_lowest_keyframe =
      is_keyframe || input.timestamp - lowest_keyframe_time_ >= lowest_keyframe_interval;
  if (is_lowest_keyframe) lowest_keyframe_time_ = input.timestamp;
  Trailer trailer;
  for (RenditionIndex index = 1; auto& [size, flags] : trailer.renditions) {
    const bool is_independent = index == trailer.renditions.size() ? is_lowest_keyframe : is_keyframe;
    size = compute_rendition_size(index++, input.get_duration(), is_independent);
    flags = is_independent ? unit_flags::keyframe : 0;
  }
  size_t offset = input.payload.size();
  if (offset + trailer.get_appended_size() > max_payload_size) return Bytes::allocate(offset);
  Bytes payload = Bytes::allocate(offset + trailer.get_appended_size());
  for (RenditionIndex index = 1; const auto& [size, flags] : trailer.renditions) {
    fill_keystream(derive_rendition_key(result_key, index++), {payload.get_writable_data() + offset, size});
    offset += size;
  }
  std::memcpy(payload.get_writable_data() + offset, &trailer, sizeof trailer);
  return payload;
}

FrameRenditions split_synthetic_frame(const Unit& frame) {
  const Bytes& payload = frame.payload;
  FrameRenditions renditions{frame};
  Trailer trailer;
  if (payload.size() < sizeof trailer) return renditions;
  std::memcpy(&trailer, payload.data() + payload.size() - sizeof trailer, sizeof trailer);
  if (trailer.magic != trailer_magic || trailer.get_appended_size() > payload.size()) return renditions;
  size_t offset = payload.size() - trailer.get_appended_size();
  renditions.front().payload = payload.slice(0, offset);
  for (const auto& [size, flags] : trailer.renditions) {
    Unit& unit = renditions.emplace_back(frame);
    unit.flags = (frame.flags & ~unit_flags::keyframe) | (flags & unit_flags::keyframe);
    unit.payload = payload.slice(offset, size);
    offset += size;
  }
  return renditions;
}

}  // namespace tracksplit
