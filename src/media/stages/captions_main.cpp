// tracksplit-stage-captions: English captions from the transcribe stage's results. Most results are empty.

#include "media/stages/stage_main.h"
#include "media/stages/transcript.h"

namespace tracksplit {
namespace {

constexpr size_t max_line_size = 80;

class CaptionsStage final : public MediaStage {
 public:
  CaptionsStage(StageStart&, ResultWriter write_result) : write_result_(std::move(write_result)) {}

  void process_unit(const Unit& unit) override {
    if (unit.has_flag(unit_flags::decode_only)) return;
    const Transcript transcript = extract_transcript(unit.payload).value_or(Transcript{});
    write_result_(Bytes::copy_from(get_last_words(transcript.text, max_line_size)), 0);
  }

 private:
  const ResultWriter write_result_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<CaptionsStage>);
}
