#include "media/stages/transcript.h"

#include <algorithm>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

/// Element type 4 with instance tag 0 and no alignment. The size of its data follows in one byte.
constexpr char element_id = '\x80';
constexpr size_t element_header_size = 2;
/// A size of 255 would announce a second size byte.
constexpr size_t max_data_size = 254;
constexpr std::string_view partial_tag = "TXTP";
constexpr std::string_view final_tag = "TXTF";

/// Returns an empty string unless `packet` is exactly one ADTS frame of one block.
std::string_view get_raw_frame(std::span<const uint8_t> packet, const std::optional<AdtsHeader>& header) {
  if (!header || header->frame_size != packet.size() || header->block_count != 1) return {};
  return std::string_view(reinterpret_cast<const char*>(packet.data()), packet.size())
      .substr(header->header_size);
}

}  // namespace

std::string get_last_words(const std::string& text, size_t max_size) {
  if (text.size() <= max_size) return text;
  const size_t space_index = text.find(' ', text.size() - max_size - 1);
  return space_index == std::string::npos ? std::string() : text.substr(space_index + 1);
}

std::optional<Bytes> embed_transcript(std::span<const uint8_t> packet, const Transcript& transcript) {
  const std::optional<AdtsHeader> header = parse_adts_header(packet);
  const std::string_view raw_frame = get_raw_frame(packet, header);
  std::string data(transcript.is_final ? final_tag : partial_tag);
  data += get_last_words(transcript.text, max_data_size - data.size());
  const std::string frame =
      std::string{element_id, static_cast<char>(data.size())}.append(data).append(raw_frame);
  if (raw_frame.empty() || AdtsHeader::min_size + frame.size() > AdtsHeader::max_frame_size)
    return std::nullopt;
  return build_adts_frame(header->format, Bytes::copy_from(frame));
}

std::optional<Transcript> extract_transcript(std::span<const uint8_t> packet) {
  const std::string_view frame = get_raw_frame(packet, parse_adts_header(packet));
  if (frame.size() < element_header_size || frame[0] != element_id) return std::nullopt;
  const std::string_view data = frame.substr(element_header_size, static_cast<uint8_t>(frame[1]));
  if (!data.starts_with(partial_tag) && !data.starts_with(final_tag)) return std::nullopt;
  Transcript transcript{.text = std::string(data.substr(final_tag.size())),
                        .is_final = data.starts_with(final_tag)};
  // During a fallback the packet is the publisher's own, so its bytes are not trusted.
  std::erase_if(transcript.text, [](char character) { return character < ' ' || character > '~'; });
  return transcript;
}

}  // namespace tracksplit
