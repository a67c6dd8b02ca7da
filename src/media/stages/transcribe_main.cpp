// tracksplit-stage-transcribe: recognizes English speech once, for the captions and for every translation.

#include "media/stages/audio_model.h"
#include "media/stages/speech_recognizer.h"

namespace tracksplit {
namespace {

class TranscribeModel final : public AudioModel {
 public:
  explicit TranscribeModel(StageStart& start) : recognizer_(start.parameters) {}

  Traits get_traits() const override { return {.changes_audio = false}; }

  void process_block(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences) override {
    recognizer_.add_audio(block, timestamp);
    sentences = recognizer_.take_sentences();
  }

  SourceTime get_replay_time() const override { return recognizer_.get_replay_time(); }
  void handle_restart(SourceTime timestamp) override { recognizer_.discard_audio(timestamp); }
  void finish_stream() override { recognizer_.stop_recognition(); }

 private:
  SpeechRecognizer recognizer_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_audio_model(make_audio_model<TranscribeModel>);
}
