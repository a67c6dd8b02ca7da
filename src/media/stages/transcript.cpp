#include "media/stages/transcript.h"

#include <algorithm>

#include "media/stages/data_element.h"

namespace tracksplit {
namespace {

constexpr std::string_view partial_tag = "TXTP";
constexpr std::string_view final_tag = "TXTF";

}  // namespace

std::string get_last_words(const std::string& text, size_t max_size) {
  if (text.size() <= max_size) return text;
  const size_t space_index = text.find(' ', text.size() - max_size - 1);
  return space_index == std::string::npos ? std::string() : text.substr(space_index + 1);
}

std::optional<Bytes> embed_transcript(std::span<const uint8_t> packet, const Transcript& transcript) {
  std::string data(transcript.is_final ? final_tag : partial_tag);
  data += get_last_words(transcript.text, max_data_element_size - data.size());
  return prepend_data_element(packet, data);
}

std::optional<Transcript> extract_transcript(std::span<const uint8_t> packet) {
  const std::string_view data = find_data_element(packet);
  if (!data.starts_with(partial_tag) && !data.starts_with(final_tag)) return std::nullopt;
  Transcript transcript{.text = std::string(data.substr(final_tag.size())),
                        .is_final = data.starts_with(final_tag)};
  // During a fallback the packet is the publisher's own, so its bytes are not trusted.
  std::erase_if(transcript.text, [](char character) { return character < ' ' || character > '~'; });
  return transcript;
}

}  // namespace tracksplit
