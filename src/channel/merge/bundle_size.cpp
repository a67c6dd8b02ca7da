#include "channel/merge/bundle_size.h"

#include <algorithm>

#include "base/wire/frame.h"

namespace tracksplit {
namespace {

/// Of the encoded fields, apart from the payloads and the epochs.
constexpr size_t unit_header_size = 39;
constexpr size_t bundle_header_size = 20;
/// Covers the fields by which a part for an edge exceeds the bundle.
constexpr size_t part_header_size = 64;
constexpr size_t max_units_size = max_frame_body_size - bundle_header_size - part_header_size;

size_t compute_encoded_size(const std::vector<OutputUnit>& units) {
  size_t size = 0;
  for (const OutputUnit& output : units)
    size += unit_header_size + output.epochs.size() * sizeof(Epoch) + output.unit.payload.size();
  return size;
}

size_t compute_encoded_size(const BundleAudio& audio) {
  return compute_encoded_size(audio.packets) + compute_encoded_size(audio.captions);
}

/// Returns the bundle's remaining size.
size_t withhold_largest_units(std::vector<OutputUnit>& units, size_t size, size_t max_size) {
  std::vector<OutputUnit*> order;
  order.reserve(units.size());
  for (OutputUnit& output : units) order.push_back(&output);
  std::ranges::stable_sort(order, std::greater(),
                           [](const OutputUnit* output) { return output->unit.payload.size(); });
  for (OutputUnit* output : order) {
    if (size <= max_size || output->unit.payload.empty()) break;
    size -= std::exchange(output->unit.payload, {}).size();
    output->unit.checksum = 0;
    output->unit.flags |= unit_flags::fallback | unit_flags::withheld;
    output->epochs.back() = {};
    if (output->fallback_reason == FallbackReason::none)
      output->fallback_reason = FallbackReason::stage_error;
  }
  return size;
}

}  // namespace

bool may_exceed_bundle_size(const BundleAudio& audio) {
  return compute_encoded_size(audio) > max_units_size - max_gop_size - max_payload_size;
}

void limit_bundle_size(BundleAudio& audio, const BundleVideo& video) {
  const size_t size = compute_encoded_size(audio) + compute_encoded_size(video.frames);
  withhold_largest_units(audio.packets, withhold_largest_units(audio.captions, size, max_units_size),
                         max_units_size);
}

}  // namespace tracksplit
