#include "media/stages/speech_translator.h"

#include <fmt/format.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>
#include <cstring>
#include <filesystem>
#include <iterator>
#include <sstream>

namespace tracksplit {
namespace {

namespace process = boost::process;

constexpr size_t wav_header_size = 44;
constexpr size_t wav_sample_rate_offset = 24;
constexpr const char* apertium_mode_directory = "/usr/share/apertium/modes";

}  // namespace

/// A program that answers requests on its standard streams. No shell sees a request.
class SpeechTranslator::FilterProcess {
 public:
  /// `description` names the program in errors.
  FilterProcess(std::string description, const std::string& program,
                const std::vector<std::string>& arguments)
      : description_(std::move(description)) {
    const auto path = process::search_path(program);
    if (path.empty()) throw std::runtime_error(fmt::format("program {} is not in PATH", program));
    child_ = process::child(path, process::args(arguments), (process::std_in < input_),
                            (process::std_out > output_));
  }

  /// Sends `request` and returns the answer; a null byte ends each. A request must fit a pipe's buffer.
  std::string exchange_message(const std::string& request) {
    input_ << request << '\0' << std::flush;
    std::string answer;
    if (!std::getline(output_, answer, '\0').good()) throw std::runtime_error(description_ + " has exited");
    return answer;
  }

  /// Sends `request` as the whole input, and returns the whole output.
  std::string run_to_end(const std::string& request) {
    input_ << request << std::flush;
    input_.pipe().close();
    std::string output(std::istreambuf_iterator<char>(output_), {});
    child_.wait();
    if (child_.exit_code() != 0) {
      throw std::runtime_error(fmt::format("{} exited with status {}", description_, child_.exit_code()));
    }
    return output;
  }

 private:
  const std::string description_;
  process::opstream input_;
  process::ipstream output_;
  process::child child_;
};

SpeechTranslator::SpeechTranslator(TranslatorConfig config) : config_(std::move(config)) {}

SpeechTranslator::~SpeechTranslator() = default;

std::string SpeechTranslator::translate_text(std::string text) {
  if (apertium_ == nullptr) {
    // The `apertium` script holds each answer back until the next request, so the mode's pipeline runs
    // directly.
    const std::string description = "apertium mode=" + config_.mode;
    const std::string mode_path = fmt::format("{}/{}.mode", apertium_mode_directory, config_.mode);
    if (!std::filesystem::exists(mode_path)) throw std::runtime_error(description + " is not installed");
    const std::string script =
        FilterProcess(description, "apertium-wblank-mode", {"-z", mode_path}).run_to_end("");
    // With -n, unknown words are not marked.
    apertium_ = std::make_unique<FilterProcess>(description, "bash",
                                                std::vector<std::string>{"-c", script, "apertium", "-n"});
  }
  // Most punctuation is markup in Apertium's stream format.
  std::ranges::replace_if(
      text, [](unsigned char character) { return std::ispunct(character) != 0 && character != '\''; }, ' ');
  std::istringstream words(apertium_->exchange_message(text + ".\n"));
  return fmt::format("{}",
                     fmt::join(std::vector<std::string>(std::istream_iterator<std::string>(words), {}), " "));
}

Sentence SpeechTranslator::speak_translation(const std::string& text) {
  // First, because Apertium would otherwise inherit the input of eSpeak NG and keep it open.
  const std::string translation = translate_text(text);
  const std::string wav = FilterProcess("espeak-ng voice=" + config_.voice, "espeak-ng",
                                        {"-v", config_.voice, "--stdin", "--stdout"})
                              .run_to_end(translation);
  if (wav.size() <= wav_header_size) return {};

  int32_t voice_sample_rate = 0;
  std::memcpy(&voice_sample_rate, &wav[wav_sample_rate_offset], sizeof voice_sample_rate);
  if (voice_sample_rate <= 0)
    throw std::runtime_error(fmt::format("espeak-ng wrote sample_rate={}", voice_sample_rate));
  Sentence sentence{{.text = translation}};
  sentence.speech = {voice_sample_rate,
                     std::vector<int16_t>((wav.size() - wav_header_size) / sizeof(int16_t))};
  std::copy_n(&wav[wav_header_size], sentence.speech.samples.size() * sizeof(int16_t),
              reinterpret_cast<char*>(sentence.speech.samples.data()));
  return sentence;
}

}  // namespace tracksplit
