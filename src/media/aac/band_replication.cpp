#include "media/aac/band_replication.h"

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

using Bits = std::vector<bool>;

constexpr size_t element_id_bit_count = 3;
constexpr size_t fill_element_id = 6;
/// The last bit of the extension type says whether a CRC follows.
constexpr size_t band_replication_type_prefix = 0b110;
constexpr size_t escaped_size = 15;

/// Returns the elements of an ADTS frame without the last one, which is three set bits, and its padding.
Bits read_elements(std::span<const uint8_t> frame, const AdtsHeader& header) {
  Bits bits;
  for (const uint8_t byte : frame.subspan(header.header_size)) {
    for (int shift = 7; shift >= 0; --shift) bits.push_back((byte >> shift & 1) != 0);
  }
  while (!bits.empty() && !bits.back()) bits.pop_back();
  bits.resize(bits.size() - std::min(bits.size(), element_id_bit_count));
  return bits;
}

Bytes write_elements(Bits bits, const AacFormat& format) {
  bits.insert(bits.end(), element_id_bit_count, true);
  std::vector<uint8_t> bytes((bits.size() + 7) / 8);
  for (size_t index = 0; index < bits.size(); ++index)
    bytes[index / 8] |= bits[index] ? 0x80 >> index % 8 : 0;
  return build_adts_frame(format, bytes);
}

struct FillElement {
  size_t end_index = 0;
  bool has_upper_band = false;
};

std::optional<FillElement> parse_fill_element(const Bits& bits, size_t index) {
  const auto read_bits = [&](size_t count) {
    size_t value = 0;
    for (; count != 0; --count, ++index) value = 2 * value + (index < bits.size() && bits[index] ? 1 : 0);
    return value;
  };
  if (read_bits(element_id_bit_count) != fill_element_id) return std::nullopt;
  size_t size = read_bits(4);
  if (size == escaped_size) size += read_bits(8) - 1;
  const size_t end_index = index + 8 * size;
  return FillElement{end_index, size != 0 && read_bits(3) == band_replication_type_prefix};
}

/// Encoders with a constant bitrate append further fill elements.
bool has_only_fill_elements(const Bits& bits, size_t start_index) {
  while (const std::optional<FillElement> element = parse_fill_element(bits, start_index))
    start_index = element->end_index;
  return start_index == bits.size();
}

}  // namespace

std::vector<SplitAacFrame> list_band_splits(std::span<const uint8_t> frame) {
  // Bounds the work for a forged frame. About one real frame in a hundred has a second split.
  constexpr size_t max_split_count = 8;
  const std::optional<AdtsHeader> header = parse_adts_header(frame);
  if (!header || header->frame_size != frame.size()) return {};
  const Bits bits = read_elements(frame, *header);
  std::vector<SplitAacFrame> splits;
  for (size_t index = 0; index < bits.size() && splits.size() < max_split_count; ++index) {
    const std::optional<FillElement> element = parse_fill_element(bits, index);
    if (!element || !element->has_upper_band || !has_only_fill_elements(bits, element->end_index)) continue;
    const auto start = bits.begin() + index;
    splits.push_back(
        {write_elements({bits.begin(), start}, header->format), {start, bits.begin() + element->end_index}});
  }
  return splits;
}

Bytes join_bands(std::span<const uint8_t> core, const UpperBand& upper_band) {
  if (upper_band.empty() || core.size() + upper_band.size() / 8 >= AdtsHeader::max_frame_size)
    return Bytes::copy_from(core);
  const AdtsHeader header = parse_adts_header(core).value();
  Bits bits = read_elements(core, header);
  bits.insert(bits.end(), upper_band.begin(), upper_band.end());
  return write_elements(std::move(bits), header.format);
}

}  // namespace tracksplit
