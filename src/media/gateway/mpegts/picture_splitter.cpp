#include "media/gateway/mpegts/picture_splitter.h"

#include "media/gateway/nal_kind.h"
#include "media/h264/nal_units.h"
#include "media/h264/repeat_frame.h"

namespace tracksplit {
namespace {

constexpr std::string_view start_code = h264::long_start_code.substr(1);
/// The header of an HEVC NAL unit, and the first byte of a slice header.
constexpr size_t examined_size = 3;

/// The part of a NAL unit in section 7.4.1.2.3 of H.264, and 7.4.2.4.4 of HEVC.
enum class NalRole : uint8_t { delimiter, header, first_slice, later_slice, trailer };

NalRole get_nal_role(Codec codec, ByteSpan nal_unit) {
  const int type = get_nal_type(codec, nal_unit);
  if (codec == Codec::hevc) {
    const bool is_base_layer = (nal_unit[0] & 1) == 0 && nal_unit[1] >> 3 == 0;
    if (type < 32)
      return is_base_layer && (nal_unit[2] & 0x80) != 0 ? NalRole::first_slice : NalRole::later_slice;
    if (type == 35) return NalRole::delimiter;
    return type < 35 || type == 39 ? NalRole::header : NalRole::trailer;
  }
  if (type >= 1 && type <= 5)
    return type != 3 && type != 4 && (nal_unit[1] & 0x80) != 0 ? NalRole::first_slice : NalRole::later_slice;
  if (type == 9) return NalRole::delimiter;
  return (type >= 6 && type <= 8) || type == 14 ? NalRole::header : NalRole::trailer;
}

/// Whether `data` starts inside a NAL unit.
bool continues_nal_unit(std::string_view data) {
  const size_t offset = data.find_first_not_of('\0');
  return offset != std::string_view::npos && (offset < 2 || data[offset] != 1);
}

}  // namespace

void PictureSplitter::start_packet(std::optional<PesTimes> times) {
  if (!has_nal_units() && times) take_head(buffer_.get_data().size());
  buffer_.start_packet(times);
}

void PictureSplitter::add_payload(ByteSpan payload) {
  buffer_.append_payload(payload);
  if (has_nal_units()) scan_nal_units();
  if (buffer_.get_data().size() > max_payload_size)
    throw MediaError(fmt::format("a picture exceeds max_payload_size={}", max_payload_size));
}

void PictureSplitter::end_packet() {
  const size_t size = buffer_.get_data().size();
  if (is_aligned_ && (has_slice_ || !has_nal_units()) && size < max_whole_packet_size_) emit_open_picture();
}

void PictureSplitter::emit_open_picture() {
  if (header_offset_) take_head(*header_offset_);
  if (!has_open_picture()) return;
  // Nothing has proved that the picture is complete.
  const size_t proved_size = max_whole_packet_size_;
  take_head(buffer_.get_data().size());
  max_whole_packet_size_ = proved_size;
  head_ = Head::rest_of_emitted_picture;
}

void PictureSplitter::discard_data() {
  head_ = Head::rest_of_lost_picture;
  take_head(buffer_.get_data().size());
  buffer_ = {};
  head_ = Head::rest_of_lost_picture;
  has_loss_ = true;
}

void PictureSplitter::scan_nal_units() {
  while (true) {
    const std::string_view data = buffer_.get_data();
    const size_t code_offset = data.find(start_code, scan_offset_);
    if (code_offset == std::string_view::npos ||
        code_offset + start_code.size() + examined_size > data.size()) {
      scan_offset_ = std::min(code_offset, std::max(scan_offset_ + 2, data.size()) - 2);
      return;
    }
    scan_offset_ = code_offset + start_code.size();
    const ByteSpan nal_unit = as_bytes(data.substr(scan_offset_, examined_size));
    const NalRole role = get_nal_role(codec_, nal_unit);
    const bool is_sequence_parameter_set =
        codec_ == Codec::h264 && h264::get_type(nal_unit) == h264::NalType::sequence_parameter_set;
    // The zero byte of a long start code is the first byte of its picture. Some multiplexers that start a
    // packet with each picture leave it in the previous one.
    const bool has_zero_byte = code_offset > 0 && data[code_offset - 1] == 0 &&
                               !(buffer_.is_packet_start(code_offset) &&
                                 !buffer_.has_later_times(code_offset - 1) && !has_shared_packet_);
    const size_t offset = code_offset - (has_zero_byte ? 1 : 0);
    // Otherwise a picture whose first bytes are lost could get the times of the next one.
    const bool is_whole_start =
        !has_shared_packet_ || !has_delimiters_ || (role == NalRole::delimiter && has_zero_byte);
    has_delimiters_ |= role == NalRole::delimiter && has_zero_byte;
    if (role < NalRole::later_slice && (head_ == Head::picture ? has_slice_ : is_whole_start)) {
      header_offset_ = header_offset_.value_or(offset);
      if (role != NalRole::header && awaits_second_field(*header_offset_)) {
        has_second_field_ = true;
        has_slice_ = false;
        header_offset_.reset();
      } else if (role != NalRole::header) {
        take_head(*header_offset_);
      }
    }
    has_sequence_parameters_ |= is_sequence_parameter_set;
    if (role == NalRole::first_slice || role == NalRole::later_slice) {
      has_slice_ = true;
      header_offset_.reset();
    }
  }
}

bool PictureSplitter::awaits_second_field(size_t size) {
  if (codec_ != Codec::h264 || head_ != Head::picture || has_second_field_) return false;
  const ByteSpan picture = as_bytes(buffer_.get_data().substr(0, size));
  if (std::exchange(has_sequence_parameters_, false)) {
    if (const auto parameters = h264::parse_sequence_parameters(picture)) sequence_parameters_ = parameters;
  }
  if (!sequence_parameters_ || !sequence_parameters_->allows_fields || buffer_.has_later_times(size))
    return false;
  return h264::parse_frame_header(*sequence_parameters_, picture).value_or(h264::FrameHeader{}).is_field;
}

void PictureSplitter::take_head(size_t size) {
  const std::string_view data = buffer_.get_data().substr(0, size);
  const Head head = std::exchange(head_, Head::picture);
  const bool has_slice = std::exchange(has_slice_, false);
  scan_offset_ -= std::min(scan_offset_, size);
  header_offset_.reset();
  has_second_field_ = false;
  if (head == Head::rest_of_emitted_picture &&
      (has_nal_units() ? has_slice || continues_nal_unit(data) : size > 0)) {
    has_truncation_ = has_loss_ = true;
    is_aligned_ = false;
  }
  if (head != Head::picture || size == 0) return buffer_.remove_prefix(size);

  is_aligned_ &= buffer_.is_whole_packet(size);
  has_shared_packet_ |= size < buffer_.get_data().size() && !buffer_.is_packet_start(size);
  max_whole_packet_size_ = std::max(max_whole_packet_size_, size);
  // The decoders of the older codecs find their own starting point.
  std::optional<MediaFrame> frame =
      has_nal_units()
          ? access_units_.build_frame(codec_, h264::split_annex_b(as_bytes(data)))
          : MediaFrame{.codec = codec_, .is_recovery_point = true, .payload = Bytes::copy_from(data)};
  const std::optional<PesTimes> times = buffer_.take_frame(size);
  if (!frame) return;
  frame->follows_loss |= std::exchange(has_loss_, false);
  clock_.add_frame(std::move(*frame), times);
}

}  // namespace tracksplit
