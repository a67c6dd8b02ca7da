// tracksplit-stage-transcribe: recognizes English speech once, for the captions and for every translation.
// Each unit's result is its own audio, with the next transcript if one is ready.

#include "media/stages/aac_codec.h"
#include "media/stages/speech_recognizer.h"
#include "media/stages/stage_main.h"

namespace tracksplit {
namespace {

class TranscribeStage final : public MediaStage {
 public:
  TranscribeStage(StageStart& start, ResultWriter write_result)
      : write_result_(std::move(write_result)), recognizer_(start.parameters) {}

  void process_unit(const Unit& unit) override {
    recognizer_.add_audio(decoder_.decode_block(unit.payload));
    if (unit.has_flag(unit_flags::decode_only)) return;
    const std::optional<Transcript> transcript = recognizer_.take_transcript();
    write_result_(
        transcript ? embed_transcript(unit.payload, *transcript).value_or(unit.payload) : unit.payload, 0);
  }

  void finish_stream() override { recognizer_.stop_recognition(); }

 private:
  const ResultWriter write_result_;
  AacDecoder decoder_;
  SpeechRecognizer recognizer_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<TranscribeStage>);
}
