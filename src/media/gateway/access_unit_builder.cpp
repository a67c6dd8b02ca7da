#include "media/gateway/access_unit_builder.h"

#include "media/gateway/big_endian.h"
#include "media/h264/bit_reader.h"
#include "media/h264/nal_units.h"
#include "media/h264/sequence_parameters.h"

namespace tracksplit {
namespace {

enum class NalKind : uint8_t {
  other,
  padding,
  parameter_set,
  recovery_message,
  slice,
  intra_slice,
  idr_slice
};

constexpr size_t max_parameter_sets_size = 64 * 1024;

int get_type(Codec codec, ByteSpan nal_unit) {
  return codec == Codec::h264 ? nal_unit[0] & 0x1f : nal_unit[0] >> 1 & 0x3f;
}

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

// The types are those of table 7-1 in each standard.
NalKind classify_nal_unit(Codec codec, ByteSpan nal_unit) {
  const int type = get_type(codec, nal_unit);
  if (codec == Codec::hevc) {
    if (type < 32) return type >= 16 ? NalKind::intra_slice : NalKind::slice;
    if (type <= 34) return NalKind::parameter_set;
    return type == 35 || type == 38 ? NalKind::padding : NalKind::other;
  }
  if (type >= 1 && type <= 4)
    return type == 1 && is_intra_slice(nal_unit) ? NalKind::intra_slice : NalKind::slice;
  if (type == 5) return NalKind::idr_slice;
  if (type == 6 && has_recovery_point_message(nal_unit)) return NalKind::recovery_message;
  if (type == 7 || type == 8) return NalKind::parameter_set;
  return type == 9 || type == 12 ? NalKind::padding : NalKind::other;
}

void append_nal_unit(std::string& output, ByteSpan nal_unit) {
  output.append(h264::long_start_code).append(as_text(nal_unit));
}

/// Any of several sequence parameter sets may become active, so the largest counts.
std::optional<PictureSize> find_largest_picture_size(const std::string& parameter_sets) {
  std::optional<PictureSize> largest;
  for (const ByteSpan nal_unit : h264::split_annex_b(as_bytes(parameter_sets))) {
    if (h264::get_type(nal_unit) != h264::NalType::sequence_parameter_set) continue;
    std::string framed_unit;
    append_nal_unit(framed_unit, nal_unit);
    const auto parameters = h264::parse_sequence_parameters(as_bytes(framed_unit));
    if (!parameters) throw MediaError("invalid H.264 sequence parameter set");
    if (!largest || parameters->picture_size.get_pixel_count() > largest->get_pixel_count())
      largest = parameters->picture_size;
  }
  return largest;
}

}  // namespace

std::optional<MediaFrame> AccessUnitBuilder::build_frame(Codec codec,
                                                         const std::vector<ByteSpan>& nal_units) {
  if (std::exchange(codec_, codec) != codec) parameter_sets_.clear();
  std::map<int, std::string> new_sets;
  std::vector<ByteSpan> content;
  NalKind highest_kind = NalKind::other;
  bool has_recovery_message = false;
  for (const ByteSpan nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    highest_kind = std::max(highest_kind, kind);
    has_recovery_message |= kind == NalKind::recovery_message;
    if (kind == NalKind::parameter_set) {
      append_nal_unit(new_sets[get_type(codec, nal_unit)], nal_unit);
    } else if (kind != NalKind::padding) {
      content.push_back(nal_unit);
    }
  }
  for (const auto& [type, sets] : new_sets) {
    if (sets.size() > max_parameter_sets_size) {
      throw MediaError(
          fmt::format("parameter sets of {} bytes exceed {}", sets.size(), max_parameter_sets_size));
    }
    parameter_sets_[type] = sets;
  }
  if (highest_kind < NalKind::slice) return std::nullopt;

  MediaFrame frame{.codec = codec};
  if (parameter_sets_.size() == (codec == Codec::hevc ? 3 : 2)) {
    frame.is_keyframe = highest_kind == NalKind::idr_slice;
    frame.is_recovery_point = highest_kind >= NalKind::intra_slice || has_recovery_message;
  }
  std::string payload;
  for (const auto& [type, sets] : frame.is_recovery_point ? parameter_sets_ : new_sets) payload += sets;
  if (codec == Codec::h264) frame.picture_size = find_largest_picture_size(payload);
  for (const ByteSpan nal_unit : content) append_nal_unit(payload, nal_unit);
  frame.payload = Bytes::copy_from(payload);
  frame.follows_loss =
      codec == Codec::h264 && loss_detector_.add_frame(frame.payload, frame.is_recovery_point);
  return frame;
}

}  // namespace tracksplit
