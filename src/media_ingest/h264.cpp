#include "media_ingest/h264.h"

#include "media_ingest/big_endian.h"

namespace tracksplit {
namespace {

enum class NalType : uint8_t {
  slice = 1,
  idr_slice = 5,
  sequence_parameter_set = 7,
  picture_parameter_set = 8,
  access_unit_delimiter = 9,
  filler = 12,
};

constexpr std::string_view long_start_code("\0\0\0\1", 4);
constexpr std::string_view start_code = long_start_code.substr(1);
constexpr size_t max_parameter_sets_size = 64 * 1024;

NalType get_type(ByteSpan nal_unit) { return static_cast<NalType>(nal_unit[0] & 0x1f); }

void append_nal_unit(std::string& output, ByteSpan nal_unit) {
  output.append(long_start_code).append(as_text(nal_unit));
}

void update_parameter_sets(std::string& stored, const std::vector<ByteSpan>& nal_units, NalType type) {
  std::string sets;
  for (const ByteSpan nal_unit : nal_units) {
    if (!nal_unit.empty() && get_type(nal_unit) == type) append_nal_unit(sets, nal_unit);
  }
  if (sets.size() > max_parameter_sets_size) {
    throw MediaError(
        fmt::format("H.264 parameter sets of {} bytes exceed {}", sets.size(), max_parameter_sets_size));
  }
  if (!sets.empty()) stored = std::move(sets);
}

}  // namespace

std::vector<ByteSpan> split_annex_b(ByteSpan input) {
  std::vector<ByteSpan> nal_units;
  const std::string_view text = as_text(input);
  for (size_t start = text.find(start_code); start != std::string_view::npos;) {
    start += start_code.size();
    const size_t next = text.find(start_code, start);
    const std::string_view nal_unit = text.substr(start, next - start);
    // Trailing zeros are padding, or the first byte of a long start code.
    nal_units.push_back(as_bytes(nal_unit.substr(0, nal_unit.find_last_not_of('\0') + 1)));
    start = next;
  }
  return nal_units;
}

std::optional<MediaFrame> AccessUnitBuilder::build_frame(const std::vector<ByteSpan>& nal_units) {
  update_parameter_sets(sequence_parameter_sets_, nal_units, NalType::sequence_parameter_set);
  update_parameter_sets(picture_parameter_sets_, nal_units, NalType::picture_parameter_set);
  bool has_picture = false;
  bool is_idr = false;
  for (const ByteSpan nal_unit : nal_units) {
    if (nal_unit.empty()) continue;
    has_picture |= get_type(nal_unit) >= NalType::slice && get_type(nal_unit) <= NalType::idr_slice;
    is_idr |= get_type(nal_unit) == NalType::idr_slice;
  }
  if (!has_picture) return std::nullopt;

  const bool is_keyframe = is_idr && !sequence_parameter_sets_.empty() && !picture_parameter_sets_.empty();
  std::string payload = is_keyframe ? sequence_parameter_sets_ + picture_parameter_sets_ : "";
  for (const ByteSpan nal_unit : nal_units) {
    if (nal_unit.empty()) continue;
    const NalType type = get_type(nal_unit);
    const bool is_parameter_set =
        type == NalType::sequence_parameter_set || type == NalType::picture_parameter_set;
    if (type == NalType::access_unit_delimiter || type == NalType::filler) continue;
    if (!is_keyframe || !is_parameter_set) append_nal_unit(payload, nal_unit);
  }
  return MediaFrame{.is_keyframe = is_keyframe, .payload = Bytes::copy_from(payload)};
}

}  // namespace tracksplit
