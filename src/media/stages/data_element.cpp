#include "media/stages/data_element.h"

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

/// Element type 4 with instance tag 0 and no alignment. The size of its data follows in one byte.
constexpr char element_id = '\x80';
constexpr size_t element_header_size = 2;

/// Returns an empty string unless `packet` is exactly one ADTS frame of one block.
std::string_view get_raw_frame(std::span<const uint8_t> packet) {
  const std::optional<AdtsHeader> header = parse_adts_header(packet);
  if (!header || header->frame_size != packet.size() || header->block_count != 1) return {};
  return std::string_view(reinterpret_cast<const char*>(packet.data()), packet.size())
      .substr(header->header_size);
}

Bytes replace_raw_frame(std::span<const uint8_t> packet, std::string_view frame) {
  return build_adts_frame(parse_adts_header(packet).value().format, Bytes::copy_from(frame));
}

}  // namespace

std::optional<Bytes> prepend_data_element(std::span<const uint8_t> packet, std::string_view data) {
  const std::string_view raw_frame = get_raw_frame(packet);
  const std::string frame =
      std::string{element_id, static_cast<char>(data.size())}.append(data).append(raw_frame);
  if (raw_frame.empty() || AdtsHeader::min_size + frame.size() > AdtsHeader::max_frame_size)
    return std::nullopt;
  return replace_raw_frame(packet, frame);
}

std::string_view find_data_element(std::span<const uint8_t> packet) {
  const std::string_view frame = get_raw_frame(packet);
  if (frame.size() < element_header_size || frame[0] != element_id) return {};
  return frame.substr(element_header_size, static_cast<uint8_t>(frame[1]));
}

Bytes remove_data_element(std::span<const uint8_t> packet) {
  return replace_raw_frame(
      packet, get_raw_frame(packet).substr(element_header_size + find_data_element(packet).size()));
}

}  // namespace tracksplit
