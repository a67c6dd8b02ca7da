#include "media/gateway/slice_assembler.h"

#include <fmt/format.h>

#include "media/gateway/big_endian.h"
#include "media/gateway/nal_kind.h"
#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

constexpr uint64_t complete_picture_tick_count = 2;
constexpr uint64_t incomplete_picture_tick_count = 10;

/// In both codecs, the first bit of a slice header is set if the slice starts at the first block.
bool continues_picture(const MediaFrame& frame) {
  const size_t header_size = frame.codec == Codec::hevc ? 2 : 1;
  for (const ByteSpan nal_unit : h264::split_annex_b(frame.payload)) {
    if (classify_nal_unit(frame.codec, nal_unit) >= NalKind::slice)
      return nal_unit.size() > header_size && (nal_unit[header_size] & 0x80) == 0;
  }
  return false;
}

}  // namespace

void SliceAssembler::add_frame(MediaFrame frame) {
  if (frame.source == Source::audio) return on_frame_(std::move(frame));
  idle_tick_count_ = 0;
  const bool has_slices = frame.codec == Codec::h264 || frame.codec == Codec::hevc;
  const std::optional<Duration> previous_time = std::exchange(last_decode_time_, frame.decode_time);
  if (has_slices && previous_time == frame.decode_time && continues_picture(frame))
    return append_slices(frame);

  emit_picture();
  previous_message_count_ = std::exchange(message_count_, 1);
  frame.follows_loss |= std::exchange(has_lost_slice_, false);
  if (!has_slices || (previous_time && !has_split_picture_)) return on_frame_(std::move(frame));
  payload_ = frame.payload.as_text();
  picture_ = std::move(frame);
}

void SliceAssembler::handle_tick() {
  if (++idle_tick_count_ >= (may_lack_slices() ? incomplete_picture_tick_count : complete_picture_tick_count))
    emit_picture();
}

void SliceAssembler::finish_stream(bool is_interrupted) {
  if (is_interrupted && may_lack_slices()) picture_.reset();
  emit_picture();
}

void SliceAssembler::append_slices(const MediaFrame& frame) {
  has_split_picture_ = true;
  ++message_count_;
  if (!picture_) {
    has_lost_slice_ = true;
    return;
  }
  for (const ByteSpan nal_unit : h264::split_annex_b(frame.payload)) {
    // AccessUnitBuilder repeats the parameter sets before each slice of a recovery point.
    if (!frame.is_recovery_point || classify_nal_unit(frame.codec, nal_unit) != NalKind::parameter_set)
      append_nal_unit(payload_, nal_unit);
  }
  if (payload_.size() > max_payload_size)
    throw MediaError(fmt::format("frame of {} bytes exceeds {}", payload_.size(), max_payload_size));
}

void SliceAssembler::emit_picture() {
  std::optional<MediaFrame> picture = std::exchange(picture_, std::nullopt);
  if (!picture) return;
  picture->payload = Bytes::copy_from(std::exchange(payload_, {}));
  on_frame_(std::move(*picture));
}

}  // namespace tracksplit
