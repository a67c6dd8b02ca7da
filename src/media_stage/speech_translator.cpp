#include "media_stage/speech_translator.h"

#include <fmt/format.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>
#include <cstring>

#include "media_stage/audio_block.h"

namespace tracksplit {
namespace {

namespace process = boost::process;

constexpr size_t wav_header_size = 44;
constexpr size_t wav_sample_rate_offset = 24;

/// `input` must fit a pipe's buffer, as the text of an utterance does. No shell sees it.
std::string run_filter(const std::string& program, const std::vector<std::string>& arguments,
                       const std::string& input) {
  const auto path = process::search_path(program);
  if (path.empty()) throw std::runtime_error(fmt::format("program {} is not in PATH", program));
  process::opstream input_stream;
  process::ipstream output_stream;
  process::child child(path, process::args(arguments), (process::std_in < input_stream),
                       (process::std_out > output_stream));
  input_stream << input << '\n' << std::flush;
  input_stream.pipe().close();
  std::string output(std::istreambuf_iterator<char>(output_stream), {});
  child.wait();
  if (child.exit_code() != 0) {
    throw std::runtime_error(
        fmt::format("`{} {}` exited with status {}", program, fmt::join(arguments, " "), child.exit_code()));
  }
  return output;
}

}  // namespace

std::vector<float> speak_translation(const TranslatorConfig& config, const std::string& text,
                                     int sample_rate) {
  const std::string translation = run_filter("apertium", {"-u", "-f", "txt", config.mode}, text);
  const std::string wav = run_filter("espeak-ng", {"-v", config.voice, "--stdin", "--stdout"}, translation);
  if (wav.size() <= wav_header_size) return {};

  int32_t voice_sample_rate = 0;
  std::memcpy(&voice_sample_rate, &wav[wav_sample_rate_offset], sizeof voice_sample_rate);
  if (voice_sample_rate <= 0)
    throw std::runtime_error(fmt::format("espeak-ng wrote sample_rate={}", voice_sample_rate));
  const auto voice_sample_count = static_cast<int>((wav.size() - wav_header_size) / sizeof(int16_t));
  std::vector<float> samples(av_rescale(voice_sample_count, sample_rate, voice_sample_rate));
  const auto* input = reinterpret_cast<const uint8_t*>(&wav[wav_header_size]);
  auto* output = reinterpret_cast<uint8_t*>(samples.data());
  samples.resize(Resampler().convert_samples({AV_SAMPLE_FMT_S16, voice_sample_rate, 1}, &input,
                                             voice_sample_count, {AV_SAMPLE_FMT_FLT, sample_rate, 1}, &output,
                                             static_cast<int>(samples.size())));
  return samples;
}

}  // namespace tracksplit
