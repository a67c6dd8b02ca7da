#include "media/stages/wav_file.h"

#include <fmt/format.h>

#include <cstring>

namespace tracksplit {
namespace {

constexpr size_t file_header_size = 12;
constexpr size_t chunk_header_size = 8;
constexpr uint16_t pcm_encoding = 1;
constexpr uint16_t extensible_encoding = 0xfffe;

struct FormatChunk {
  uint16_t encoding = 0;
  uint16_t channel_count = 0;
  uint32_t sample_rate = 0;
  uint32_t byte_rate = 0;
  uint16_t frame_size = 0;
  uint16_t sample_bit_count = 0;
};

template <class Value>
Value read_value(std::string_view bytes) {
  Value value{};
  std::memcpy(static_cast<void*>(&value), bytes.data(), std::min(sizeof value, bytes.size()));
  return value;
}

template <class Value>
std::string format_value(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

Speech read_samples(const FormatChunk& format, std::string_view data) {
  if ((format.encoding != pcm_encoding && format.encoding != extensible_encoding) ||
      format.sample_bit_count != 16 || format.channel_count == 0 ||
      format.sample_rate < min_speech_sample_rate || format.sample_rate > max_speech_sample_rate) {
    throw std::runtime_error(
        fmt::format("the WAV file has encoding={} sample_bit_count={} channel_count={} sample_rate={}; "
                    "expected 16-bit PCM",
                    format.encoding, format.sample_bit_count, format.channel_count, format.sample_rate));
  }
  const size_t sample_count = data.size() / sizeof(int16_t) / format.channel_count;
  if (sample_count > size_t{max_speech_duration_s} * format.sample_rate)
    throw std::runtime_error(fmt::format("the WAV file exceeds max_duration_s={}", max_speech_duration_s));
  Speech speech{static_cast<int>(format.sample_rate), std::vector<int16_t>(sample_count)};
  for (int16_t& sample : speech.samples) {
    int64_t sum = 0;
    for (int channel = 0; channel < format.channel_count; ++channel, data.remove_prefix(sizeof sample))
      sum += read_value<int16_t>(data);
    sample = static_cast<int16_t>(sum / format.channel_count);
  }
  return speech;
}

}  // namespace

Speech parse_wav_file(std::string_view file) {
  FormatChunk format;
  for (size_t offset = file_header_size;
       file.starts_with("RIFF") && offset + chunk_header_size <= file.size();) {
    const std::string_view name = file.substr(offset, 4);
    const size_t size = read_value<uint32_t>(file.substr(offset + name.size()));
    offset += chunk_header_size;
    if (name == "fmt ") format = read_value<FormatChunk>(file.substr(offset, size));
    if (name == "data") return read_samples(format, file.substr(offset, size == 0 ? file.size() : size));
    offset += size + size % 2;
  }
  throw std::runtime_error(fmt::format("the speech of size={} is not a WAV file", file.size()));
}

std::string format_wav_file(const Speech& speech) {
  const auto format_chunk = [](std::string_view name, const std::string& content) {
    return std::string(name) + format_value(static_cast<uint32_t>(content.size())) + content;
  };
  const auto sample_rate = static_cast<uint32_t>(speech.sample_rate);
  const FormatChunk format{pcm_encoding, 1, sample_rate, 2 * sample_rate, sizeof(int16_t), 16};
  const std::string data(reinterpret_cast<const char*>(speech.samples.data()),
                         speech.samples.size() * sizeof(int16_t));
  return format_chunk("RIFF",
                      "WAVE" + format_chunk("fmt ", format_value(format)) + format_chunk("data", data));
}

}  // namespace tracksplit
