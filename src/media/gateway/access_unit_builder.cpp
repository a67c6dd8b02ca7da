#include "media/gateway/access_unit_builder.h"

#include <algorithm>

#include "media/gateway/big_endian.h"
#include "media/gateway/nal_kind.h"
#include "media/h264/nal_units.h"
#include "media/h264/sequence_parameters.h"

namespace tracksplit {
namespace {

/// Bounds the NAL units of each kind that wait for a picture.
constexpr size_t max_prefix_size = 64 * 1024;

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
  if (parameter_sets_.get_codec() != codec) *this = AccessUnitBuilder(codec);
  const auto first_slice = std::ranges::find_if(
      nal_units, [&](ByteSpan nal_unit) { return classify_nal_unit(codec, nal_unit) >= NalKind::slice; });
  if (first_slice == nal_units.end()) {
    defer_nal_units(nal_units);
    return std::nullopt;
  }

  const Prefix prefix = std::exchange(prefix_, {});
  std::string new_sets = prefix.picture_sets;
  std::vector<ByteSpan> content;
  NalKind highest_kind = NalKind::other;
  bool has_recovery_message = prefix.has_recovery_message;
  for (const ByteSpan nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    highest_kind = std::max(highest_kind, kind);
    has_recovery_message |= kind == NalKind::recovery_message;
    if (kind == NalKind::parameter_set) {
      parameter_sets_.add_set(nal_unit);
      append_nal_unit(new_sets, nal_unit);
    } else if (kind != NalKind::padding) {
      content.push_back(nal_unit);
    }
  }

  MediaFrame frame{.codec = codec};
  frame.is_recovery_point =
      (highest_kind >= NalKind::intra_slice || has_recovery_message) && parameter_sets_.has_all_types();
  frame.is_keyframe = frame.is_recovery_point && highest_kind == NalKind::idr_slice;
  std::string payload = frame.is_recovery_point ? parameter_sets_.select_sets(*first_slice) : new_sets;
  if (codec == Codec::h264) frame.picture_size = find_largest_picture_size(payload);
  payload += prefix.messages;
  for (const ByteSpan nal_unit : content) append_nal_unit(payload, nal_unit);
  frame.payload = Bytes::copy_from(payload);
  frame.follows_loss =
      codec == Codec::h264 && loss_detector_.add_frame(frame.payload, frame.is_recovery_point);
  return frame;
}

void AccessUnitBuilder::defer_nal_units(const std::vector<ByteSpan>& nal_units) {
  const Codec codec = parameter_sets_.get_codec();
  const auto append_within_limit = [](std::string& output, ByteSpan nal_unit) {
    if (output.size() + nal_unit.size() <= max_prefix_size) append_nal_unit(output, nal_unit);
  };
  for (const ByteSpan nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    prefix_.has_recovery_message |= kind == NalKind::recovery_message;
    if (kind >= NalKind::message) append_within_limit(prefix_.messages, nal_unit);
    if (kind != NalKind::parameter_set || !parameter_sets_.add_set(nal_unit)) continue;
    // A new sequence, with its picture parameter sets, starts only at a recovery point.
    prefix_.has_new_sequence |= get_nal_type(codec, nal_unit) != (codec == Codec::hevc ? 34 : 8);
    if (!prefix_.has_new_sequence) append_within_limit(prefix_.picture_sets, nal_unit);
  }
}

}  // namespace tracksplit
