// tracksplit-stage-captions: English captions. Each unit's result is the line that the recognizer has
// produced since the previous unit, and is usually empty.

#include "media_stage/aac_codec.h"
#include "media_stage/speech_recognizer.h"
#include "media_stage/stage_main.h"

namespace tracksplit {
namespace {

constexpr size_t max_line_size = 80;

/// Returns the last words of `text` that fit a line.
std::string get_last_line(const std::string& text) {
  if (text.size() <= max_line_size) return text;
  const size_t space_index = text.find(' ', text.size() - max_line_size - 1);
  return space_index == std::string::npos ? std::string() : text.substr(space_index + 1);
}

class CaptionsStage final : public MediaStage {
 public:
  CaptionsStage(StageStart& start, ResultWriter write_result)
      : write_result_(std::move(write_result)),
        recognizer_(start.parameters, [this](const std::string& text, bool) {
          const std::lock_guard lock(mutex_);
          line_ = get_last_line(text);
        }) {}

  void process(const Unit& unit) override {
    recognizer_.add_audio(decoder_.decode_block(unit.payload));
    if (!unit.has_flag(unit_flags::decode_only)) write_result_(Bytes::copy_from(take_line()), 0);
  }

 private:
  std::string take_line() {
    const std::lock_guard lock(mutex_);
    return std::exchange(line_, {});
  }

  const ResultWriter write_result_;
  AacDecoder decoder_;
  std::mutex mutex_;
  std::string line_;
  SpeechRecognizer recognizer_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<CaptionsStage>);
}
