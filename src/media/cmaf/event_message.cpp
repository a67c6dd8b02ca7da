#include "media/cmaf/event_message.h"

#include <boost/endian/conversion.hpp>

namespace tracksplit {
namespace {

using namespace std::string_literals;

constexpr uint32_t timescale = 1'000'000;
constexpr uint32_t unknown_duration = UINT32_MAX;

template <class Integer>
std::string encode_big_endian(Integer value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// Seven bits in each of four bytes.
std::string encode_synchsafe(size_t size) {
  std::string bytes;
  for (const unsigned shift : {21U, 14U, 7U, 0U}) bytes.push_back(static_cast<char>(size >> shift & 0x7fU));
  return bytes;
}

/// An ID3v2.4 tag with one TXXX frame in UTF-8.
std::string write_text_tag(const std::string& description, const std::string& text) {
  const std::string body = '\x03' + description + '\0' + text;
  const std::string frame = "TXXX" + encode_synchsafe(body.size()) + "\0\0"s + body;
  return "ID3\x04\0\0"s + encode_synchsafe(frame.size()) + frame;
}

}  // namespace

std::string write_event_message(const Cue& cue, CueOccurrence occurrence, Duration media_time) {
  const bool is_repeated = occurrence == CueOccurrence::repeated;
  if (cue.kind == CueKind::scte35 || (cue.kind == CueKind::id3 && is_repeated)) return "";
  const std::string description = (cue.kind == CueKind::json ? "tracksplit.json"s : "tracksplit.cue_point"s) +
                                  (is_repeated ? ".current" : "");
  const std::string box =
      "emsg\x01\0\0\0"s + encode_big_endian(timescale) + encode_big_endian<uint64_t>(media_time.count()) +
      encode_big_endian(unknown_duration) + encode_big_endian(static_cast<uint32_t>(cue.id)) +
      "https://aomedia.org/emsg/ID3\0\0"s +
      (cue.kind == CueKind::id3 ? cue.data : write_text_tag(description, cue.data));
  return encode_big_endian(static_cast<uint32_t>(sizeof(uint32_t) + box.size())) + box;
}

}  // namespace tracksplit
