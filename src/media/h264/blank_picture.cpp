#include "media/h264/blank_picture.h"

#include <algorithm>
#include <array>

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

/// The NAL unit of an SEI message with unregistered user data, which is only an identifier of 16 bytes.
constexpr std::array<uint8_t, 20> blank_mark{6,   5,   16,  't', 'r', 'a', 'c', 'k', 's', 'p',
                                             'l', 'i', 't', '.', 'b', 'l', 'a', 'n', 'k', 0x80};

bool is_slice(std::span<const uint8_t> nal_unit) {
  return get_type(nal_unit) == NalType::slice || get_type(nal_unit) == NalType::idr_slice;
}

bool has_blank_mark(const NalUnits& nal_units) {
  return std::ranges::any_of(nal_units,
                             [](const auto nal_unit) { return std::ranges::equal(nal_unit, blank_mark); });
}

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
    if (is_slice(nal_unit)) size += nal_unit.size() - std::min(nal_unit.size(), slice_overhead_size);
  }
  return static_cast<double>(size);
}

}  // namespace

void mark_blank_picture(std::string& frame) {
  const auto* data = reinterpret_cast<const uint8_t*>(frame.data());
  const NalUnits nal_units = split_annex_b({data, frame.size()});
  const auto slice = std::ranges::find_if(nal_units, is_slice);
  if (slice == nal_units.end()) return;
  // The mark takes the slice's start code, and the slice gets a new one.
  frame.insert(slice->data() - data,
               std::string(blank_mark.begin(), blank_mark.end()).append(long_start_code));
}

void BlankPictureDetector::add_keyframe(std::span<const uint8_t> frame,
                                        const SequenceParameters& parameters) {
  const NalUnits nal_units = split_annex_b(frame);
  macroblock_count_ = static_cast<double>(parameters.macroblock_count);
  is_blank_ =
      has_blank_mark(nal_units) ||
      compute_macroblock_data_size(nal_units) <=
          macroblock_count_ * (uses_cabac(nal_units) ? max_cabac_macroblock_size : max_cavlc_macroblock_size);
}

void BlankPictureDetector::add_delta_frame(std::span<const uint8_t> frame) {
  if (!is_blank_) return;
  const NalUnits nal_units = split_annex_b(frame);
  is_blank_ = has_blank_mark(nal_units) ||
              compute_macroblock_data_size(nal_units) <= macroblock_count_ * max_cabac_macroblock_size;
}

}  // namespace tracksplit::h264
