#include "media/whip/video_depacketizer.h"

#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

/// Bounds the memory of a frame that consists of tiny packets.
constexpr size_t max_frame_packet_count = 16384;

constexpr uint8_t nal_type_mask = 0x1f;
constexpr uint8_t last_slice_type = 5;
constexpr uint8_t aggregation_type = 24;
constexpr uint8_t fragmentation_type = 28;

/// Returns nothing if a unit is incomplete. Throws TruncationError.
std::vector<std::string> extract_nal_units(const std::vector<OrderedPacket>& packets) {
  std::vector<std::string> nal_units;
  bool is_in_fragment = false;
  for (const OrderedPacket& ordered : packets) {
    BigEndianReader reader(ordered.packet.payload, "H.264 payload");
    const uint8_t header = reader.read_integer(1);
    const uint8_t type = header & nal_type_mask;
    const uint8_t fragment_header = type == fragmentation_type ? reader.read_integer(1) : 0;
    const bool is_continuation = type == fragmentation_type && (fragment_header & 0x80) == 0;
    if (is_continuation != is_in_fragment) return {};
    if (type == fragmentation_type) {
      if (!is_continuation)
        nal_units.emplace_back(1, (header & ~nal_type_mask) | (fragment_header & nal_type_mask));
      nal_units.back() += as_text(reader.get_remaining_bytes());
      is_in_fragment = (fragment_header & 0x40) == 0;
    } else if (type == aggregation_type) {
      while (!reader.empty()) {
        const ByteSpan nal_unit = reader.read_bytes(reader.read_integer(2));
        if (!nal_unit.empty()) nal_units.emplace_back(as_text(nal_unit));
      }
    } else {
      nal_units.emplace_back(ordered.packet.payload.as_text());
    }
  }
  return is_in_fragment ? std::vector<std::string>() : nal_units;
}

/// No slice of the same picture precedes `nal_unit`: it is no slice, or its first_mb_in_slice is zero.
bool is_picture_start(ByteSpan nal_unit) {
  return (nal_unit[0] & nal_type_mask) > last_slice_type ||
         (nal_unit.size() > 1 && (nal_unit[1] & 0x80) != 0);
}

/// Skips the payload descriptor of VP8, and returns whether the packet starts a frame.
bool read_vp8_descriptor(BigEndianReader& reader) {
  const uint8_t flags = reader.read_integer(1);
  const uint8_t extensions = (flags & 0x80) != 0 ? reader.read_integer(1) : 0;
  const bool has_long_picture_id = (extensions & 0x80) != 0 && (reader.read_integer(1) & 0x80) != 0;
  const bool has_base_layer_index = (extensions & 0x40) != 0;
  const bool has_layer_or_key_index = (extensions & 0x30) != 0;
  reader.read_bytes(size_t{has_long_picture_id} + size_t{has_base_layer_index} +
                    size_t{has_layer_or_key_index});
  // The start bit, in partition 0.
  return (flags & 0x17) == 0x10;
}

}  // namespace

void VideoDepacketizer::add_packet(OrderedPacket packet) {
  has_gap_ |= packet.follows_gap;
  if (packet.packet.payload.empty()) return;
  packet.follows_gap = std::exchange(has_gap_, false);
  if (packet.follows_gap) {
    needs_keyframe_ = true;
    packets_.clear();
  } else if (!packets_.empty() && packets_.front().packet.timestamp != packet.packet.timestamp) {
    finish_frame();
  }
  size_ = (packets_.empty() ? 0 : size_) + packet.packet.payload.size();
  if (size_ > max_payload_size || packets_.size() == max_frame_packet_count) {
    throw MediaError(fmt::format("a video frame exceeds {} bytes or {} packets", max_payload_size,
                                 max_frame_packet_count));
  }
  if (packets_.emplace_back(std::move(packet)).packet.has_marker) finish_frame();
}

void VideoDepacketizer::finish_frame() {
  std::optional<MediaFrame> frame;
  try {
    frame = codec_ == Codec::h264 ? build_h264_frame() : build_vp8_frame();
  } catch (const TruncationError&) {
    needs_keyframe_ = true;
  }
  const OrderedPacket first_packet = std::move(packets_.front());
  packets_.clear();
  if (!frame) return;
  frame->follows_loss |= needs_keyframe_;
  needs_keyframe_ = frame->follows_loss && !frame->is_recovery_point;
  if (!needs_keyframe_) on_frame_(std::move(*frame), first_packet);
}

std::optional<MediaFrame> VideoDepacketizer::build_h264_frame() {
  const std::vector<std::string> nal_units = extract_nal_units(packets_);
  if (nal_units.empty() || (packets_.front().follows_gap && !is_picture_start(as_bytes(nal_units.front())))) {
    needs_keyframe_ = true;
    return std::nullopt;
  }
  std::vector<ByteSpan> spans;
  spans.reserve(nal_units.size());
  for (const std::string& nal_unit : nal_units) spans.push_back(as_bytes(nal_unit));
  return access_units_.build_frame(Codec::h264, spans);
}

std::optional<MediaFrame> VideoDepacketizer::build_vp8_frame() {
  std::string payload;
  for (const OrderedPacket& ordered : packets_) {
    BigEndianReader reader(ordered.packet.payload, "VP8 payload");
    if (read_vp8_descriptor(reader) != payload.empty() || reader.empty()) {
      needs_keyframe_ = true;
      return std::nullopt;
    }
    payload += as_text(reader.get_remaining_bytes());
  }
  return MediaFrame{
      .codec = Codec::vp8, .is_recovery_point = (payload[0] & 1) == 0, .payload = Bytes::copy_from(payload)};
}

}  // namespace tracksplit::whip
