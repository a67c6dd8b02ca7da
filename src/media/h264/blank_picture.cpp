#include "media/h264/blank_picture.h"

#include <algorithm>

#include "media/h264/bit_reader.h"
#include "media/h264/nal_units.h"

namespace tracksplit::h264 {
namespace {

using NalUnits = std::vector<std::span<const uint8_t>>;

/// A slice's header and its first macroblock, which has no neighbour to be predicted from.
constexpr size_t slice_overhead_size = 64;
/// In bytes. An intra macroblock without a residual takes 6 bits with CAVLC, and about 0.4 with CABAC.
constexpr double max_cavlc_macroblock_size = 0.8;
constexpr double max_cabac_macroblock_size = 0.06;

bool uses_cabac(const NalUnits& nal_units) {
  const auto parameters = std::ranges::find(nal_units, NalType::picture_parameter_set, get_type);
  if (parameters == nal_units.end()) return true;
  BitReader reader(parameters->first(std::min<size_t>(parameters->size(), 8)));
  reader.read_bits(8);   // NAL unit header
  reader.skip_codes(2);  // the ids of the parameter sets
  return reader.read_flag();
}

double compute_macroblock_data_size(const NalUnits& nal_units) {
  size_t size = 0;
  for (const auto nal_unit : nal_units) {
    if (get_type(nal_unit) == NalType::slice || get_type(nal_unit) == NalType::idr_slice)
      size += nal_unit.size() - std::min(nal_unit.size(), slice_overhead_size);
  }
  return static_cast<double>(size);
}

}  // namespace

void BlankPictureDetector::add_keyframe(std::span<const uint8_t> frame,
                                        const SequenceParameters& parameters) {
  const NalUnits nal_units = split_annex_b(frame);
  macroblock_count_ = static_cast<double>(parameters.macroblock_count);
  is_blank_ =
      compute_macroblock_data_size(nal_units) <=
      macroblock_count_ * (uses_cabac(nal_units) ? max_cabac_macroblock_size : max_cavlc_macroblock_size);
}

void BlankPictureDetector::add_delta_frame(std::span<const uint8_t> frame) {
  is_blank_ = is_blank_ && compute_macroblock_data_size(split_annex_b(frame)) <=
                               macroblock_count_ * max_cabac_macroblock_size;
}

}  // namespace tracksplit::h264
