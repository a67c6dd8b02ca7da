#include "media/gateway/parameter_sets.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "media/gateway/big_endian.h"
#include "media/gateway/nal_kind.h"
#include "media/h264/bit_reader.h"

namespace tracksplit {
namespace {

constexpr size_t max_total_size = 128 * 1024;
/// More than the fields up to any id can take.
constexpr size_t max_parsed_size = 128;
constexpr int64_t max_id = 255;
constexpr int h264_sequence_type = 7;
constexpr int h264_picture_type = 8;
constexpr int hevc_video_type = 32;
constexpr int hevc_sequence_type = 33;

h264::BitReader read_after_header(Codec codec, ByteSpan nal_unit) {
  h264::BitReader reader(nal_unit.first(std::min(nal_unit.size(), max_parsed_size)));
  reader.read_bits(codec == Codec::hevc ? 16 : 8);
  return reader;
}

/// Reads the fields before sps_seq_parameter_set_id: sections 7.3.2.2 and 7.3.3 of H.265.
void skip_hevc_sequence_prefix(h264::BitReader& reader) {
  constexpr int profile_size = 11;
  reader.read_bits(4);  // sps_video_parameter_set_id
  const int64_t sub_layer_count = reader.read_bits(3);
  reader.read_flag();  // sps_temporal_id_nesting_flag
  const auto skip_bytes = [&](int size) {
    while (size-- > 0) reader.read_bits(8);
  };
  skip_bytes(profile_size + 1);
  if (sub_layer_count == 0) return;
  int sub_layers_size = 0;
  for (int index = 0; index < 8; ++index) {
    const bool has_profile = reader.read_flag();
    const bool has_level = reader.read_flag();
    if (index < sub_layer_count) sub_layers_size += (has_profile ? profile_size : 0) + (has_level ? 1 : 0);
  }
  skip_bytes(sub_layers_size);
}

int64_t read_set_id(Codec codec, ByteSpan nal_unit) {
  h264::BitReader reader = read_after_header(codec, nal_unit);
  const int type = get_nal_type(codec, nal_unit);
  if (type == hevc_video_type) return reader.read_bits(4);
  if (type == hevc_sequence_type) skip_hevc_sequence_prefix(reader);
  if (type == h264_sequence_type) reader.read_bits(24);  // profile, constraint flags and level
  return std::min(reader.read_unsigned(), max_id);
}

/// Returns the id of the sequence parameter set that an H.264 picture parameter set refers to.
int64_t read_sequence_id(const std::string& picture_set) {
  h264::BitReader reader = read_after_header(Codec::h264, as_bytes(picture_set));
  reader.skip_codes(1);  // pic_parameter_set_id
  return reader.read_unsigned();
}

}  // namespace

bool ParameterSets::add_set(ByteSpan nal_unit) {
  std::string& stored = sets_[{get_nal_type(codec_, nal_unit), read_set_id(codec_, nal_unit)}];
  if (stored == as_text(nal_unit)) return false;
  total_size_ = total_size_ - stored.size() + nal_unit.size();
  stored = as_text(nal_unit);
  if (total_size_ > max_total_size)
    throw MediaError(fmt::format("parameter sets of {} bytes exceed {}", total_size_, max_total_size));
  return true;
}

bool ParameterSets::has_all_types() const {
  std::set<int> types;
  for (const auto& [key, set] : sets_) types.insert(key.first);
  return types.size() == (codec_ == Codec::hevc ? 3 : 2);
}

// Some encoders use new ids at each IDR frame. Their earlier sequence parameter sets are left out, because
// the largest in a frame counts as its picture size.
std::string ParameterSets::select_sets(ByteSpan slice) const {
  const std::optional<int64_t> active_id = find_active_sequence_id(slice);
  std::string output;
  for (const auto& [key, set] : sets_) {
    if (!active_id || *active_id == (key.first == h264_sequence_type ? key.second : read_sequence_id(set)))
      append_nal_unit(output, as_bytes(set));
  }
  return output;
}

std::optional<int64_t> ParameterSets::find_active_sequence_id(ByteSpan slice) const {
  if (codec_ != Codec::h264) return std::nullopt;
  h264::BitReader reader = read_after_header(codec_, slice);
  reader.skip_codes(2);  // first_mb_in_slice and slice_type
  const auto picture_set = sets_.find({h264_picture_type, reader.read_unsigned()});
  if (picture_set == sets_.end()) return std::nullopt;
  const int64_t id = read_sequence_id(picture_set->second);
  return sets_.contains({h264_sequence_type, id}) ? std::optional(id) : std::nullopt;
}

}  // namespace tracksplit
