#include "media/gateway/nal_kind.h"

#include "media/gateway/big_endian.h"
#include "media/h264/bit_reader.h"
#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

bool has_recovery_point_message(ByteSpan sei_unit) {
  constexpr int64_t recovery_point_type = 6;
  h264::BitReader reader(sei_unit.subspan(1));
  const auto read_value = [&] {
    int64_t value = 0;
    for (int64_t byte = UINT8_MAX; byte == UINT8_MAX; value += byte) byte = reader.read_bits(8);
    return value;
  };
  while (!reader.is_past_end()) {
    if (read_value() == recovery_point_type) return true;
    for (int64_t size = read_value(); size > 0 && !reader.is_past_end(); --size) reader.read_bits(8);
  }
  return false;
}

bool is_intra_slice(ByteSpan slice) {
  constexpr size_t max_parsed_size = 12;
  h264::BitReader reader(slice.first(std::min(slice.size(), max_parsed_size)).subspan(1));
  reader.skip_codes(1);  // first_mb_in_slice
  return reader.read_unsigned() % 5 == 2;
}

}  // namespace

int get_nal_type(Codec codec, ByteSpan nal_unit) {
  return codec == Codec::h264 ? nal_unit[0] & 0x1f : nal_unit[0] >> 1 & 0x3f;
}

// The types are those of table 7-1 in each standard.
NalKind classify_nal_unit(Codec codec, ByteSpan nal_unit) {
  const int type = get_nal_type(codec, nal_unit);
  if (codec == Codec::hevc) {
    if (type < 32) return type >= 16 ? NalKind::intra_slice : NalKind::slice;
    if (type <= 34) return NalKind::parameter_set;
    if (type == 39) return NalKind::message;
    return type == 35 || type == 38 ? NalKind::padding : NalKind::other;
  }
  if (type >= 1 && type <= 4)
    return type == 1 && is_intra_slice(nal_unit) ? NalKind::intra_slice : NalKind::slice;
  if (type == 5) return NalKind::idr_slice;
  if (type == 6) return has_recovery_point_message(nal_unit) ? NalKind::recovery_message : NalKind::message;
  if (type == 7 || type == 8) return NalKind::parameter_set;
  return type == 9 || type == 12 ? NalKind::padding : NalKind::other;
}

void append_nal_unit(std::string& output, ByteSpan nal_unit) {
  output.append(h264::long_start_code).append(as_text(nal_unit));
}

}  // namespace tracksplit
