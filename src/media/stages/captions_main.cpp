// tracksplit-stage-captions: shows the sentences of its input stage. Most results are empty.

#include "media/stages/sentence_stream.h"
#include "media/stages/stage_main.h"

namespace tracksplit {
namespace {

constexpr size_t max_line_size = 80;
/// Players remove a caption after 3 s.
constexpr Duration repeat_interval = 2s;
/// Limits the effect of a wrong end time.
constexpr Duration max_sentence_duration = 60s;

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

/// Returns the end of UTF-8 `text` that fits `max_size` bytes, in whole words if it has spaces.
std::string_view find_last_line(std::string_view text, size_t max_size) {
  if (text.size() <= max_size) return text;
  const size_t space_index = text.find(' ', text.size() - max_size - 1);
  if (space_index < text.size() - 1) return text.substr(space_index + 1);
  text.remove_prefix(text.size() - max_size);
  while (!text.empty() && continues_character(text.front())) text.remove_prefix(1);
  return text;
}

class CaptionsStage final : public MediaStage {
 public:
  CaptionsStage(StageStart&, ResultWriter write_result) : write_result_(std::move(write_result)) {}

  void process_unit(const Unit& unit) override {
    Bytes packet = unit.payload;
    if (const auto sentence = reader_.extract_sentence(packet, unit.timestamp))
      schedule_lines(*sentence, unit.timestamp);
    if (unit.has_flag(unit_flags::decode_only)) return;
    std::string line;
    for (; !lines_.empty() && lines_.front().first <= unit.timestamp; lines_.pop_front())
      line = std::move(lines_.front().second);
    write_result_(Bytes::copy_from(line), 0);
  }

 private:
  /// Each line appears when it is spoken, so only the last line of a sentence that is over is shown.
  void schedule_lines(const Sentence& sentence, SourceTime now) {
    lines_.clear();
    const SourceTime start = std::clamp(sentence.start, now - max_sentence_duration, now);
    const Duration duration = std::clamp(sentence.end, start, start + max_sentence_duration) - start;
    const auto get_time = [&](size_t offset) {
      return start + duration * static_cast<int64_t>(offset) / std::ssize(sentence.text);
    };
    const bool is_over = start + duration <= now;
    for (std::string_view rest = sentence.text; !rest.empty();) {
      // Lines of similar size leave time to read each.
      const size_t line_count = is_over ? 1 : (rest.size() - 1) / max_line_size + 1;
      const std::string_view line =
          find_last_line(rest, std::min(rest.size() / line_count + 8, max_line_size));
      const SourceTime end_time = get_time(rest.size());
      rest.remove_suffix(line.size());
      const SourceTime start_time = is_over ? now : get_time(rest.size());
      for (int64_t count = is_over ? 0 : (end_time - start_time) / repeat_interval; count >= 0; --count)
        lines_.emplace_front(start_time + count * repeat_interval, line);
      if (rest.ends_with(' ')) rest.remove_suffix(1);
    }
  }

  const ResultWriter write_result_;
  SentenceReader reader_;
  /// In ascending order of their times.
  std::deque<std::pair<SourceTime, std::string>> lines_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<CaptionsStage>);
}
