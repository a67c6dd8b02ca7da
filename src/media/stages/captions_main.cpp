// tracksplit-stage-captions: shows the sentences of its input stage. Most results are empty.

#include <fmt/format.h>

#include "adapters/stage/external_protocol.h"
#include "media/stages/replay_tracker.h"
#include "media/stages/sentence_stream.h"
#include "media/stages/stage_main.h"

namespace tracksplit {
namespace {

constexpr size_t max_line_size = 80;
/// Players remove a caption after this.
constexpr Duration display_duration = 3s;
constexpr Duration repeat_interval = 2s;
/// Limits the effect of a wrong end time.
constexpr Duration max_sentence_duration = 60s;
/// The next line waits this long for each new byte of a line. Speech is slower, so captions catch up.
constexpr Duration reading_time_per_byte = 25ms;
/// More text than this takes to read is shown faster.
constexpr Duration max_backlog_duration = 10s;
constexpr size_t max_waiting_count = 1024;
/// Removes the current caption, whereas an empty result keeps it.
constexpr char blank_line = ' ';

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
  CaptionsStage(StageStart& start, ResultWriter write_result)
      : write_result_(std::move(write_result)),
        has_replay_count_(start.has_replay_count),
        has_bursty_input_(start.has_bursty_input) {}

  void process_unit(const Unit& unit) override {
    write_held_result();
    const SourceTime now = unit.timestamp;
    discard_lines_at_gap(now);
    // A successor repeats the whole schedule since the last pause, and so knows which lines were shown.
    if ((lines_.empty() && now >= next_line_time_) || now < busy_start_time_) busy_start_time_ = now;
    tracker_.add_unit(now, reader_.is_in_sentence());
    Bytes packet = unit.payload;
    if (const auto sentence = reader_.extract_sentence(packet, now);
        sentence && !precedes_gap(*sentence, now))
      schedule_lines(*sentence, now);
    std::string line = take_line(now);
    // A predecessor may have shown a line just before the first unit.
    if (!line.empty() || !last_line_time_) last_line_time_ = now;
    if (std::exchange(is_restart_, false) && line.empty() && now - *last_line_time_ < display_duration)
      line.push_back(blank_line);
    if (unit.has_flag(unit_flags::decode_only)) return;
    const bool needs_replay = has_replay_count_ && (!lines_.empty() || reader_.is_in_sentence());
    const uint32_t replay_count = needs_replay ? tracker_.count_units(busy_start_time_, 0) : 0;
    held_result_ = Result{line, replay_count};
    if (lines_.empty()) write_held_result();
  }

  void handle_idle() override { has_bursty_input_ ? write_held_result() : handle_pause(); }

  /// The broadcast may never continue, and no later result could then carry a line.
  void handle_pause() override {
    if (held_result_ && !std::ranges::all_of(lines_, &Line::is_repetition)) {
      flush_lines();
      // A successor must not show them again.
      busy_start_time_ = SourceTime::max();
      held_result_->replay_count =
          has_replay_count_ && reader_.is_in_sentence() ? tracker_.count_units(*input_time_, 0) : 0;
      next_line_time_ = SourceTime::min();
    }
    write_held_result();
  }

  void handle_restart(SourceTime /*timestamp*/) override {
    finish_stream();
    reader_ = {};
    lines_.clear();
    shown_size_ = 0;
    next_line_time_ = SourceTime::min();
    is_restart_ = true;
  }

  void finish_stream() override {
    if (held_result_) flush_lines();
    write_held_result();
  }

 private:
  struct Result {
    std::string text;
    uint32_t replay_count = 0;
  };
  struct Line {
    std::string text;
    SourceTime time;
    Duration reading_time{};
    /// A repetition, or a line of a version that will be replaced. The next sentence removes it.
    bool is_optional = false;
    bool is_repetition = false;
    /// Where it ends in a sentence that is still growing; otherwise zero.
    size_t partial_size = 0;
  };

  /// Moves the queued lines into the held result. One whose speech is still to come is repeated with it.
  void flush_lines() {
    std::string& text = held_result_->text;
    for (const Line& line : lines_) {
      if (line.is_repetition) continue;
      text += (text.empty() ? "" : "\n") + line.text;
      shown_size_ = line.partial_size;
      last_line_time_ = input_time_;
    }
    std::erase_if(lines_, [this](const Line& line) { return line.time <= input_time_; });
    for (Line& line : lines_) {
      line.is_optional = line.is_repetition = true;
      line.reading_time = 0us;
      line.partial_size = shown_size_;
    }
  }

  void write_held_result() {
    if (const std::optional<Result> result = std::exchange(held_result_, std::nullopt)) {
      write_result_(Bytes::copy_from(result->text), result->replay_count << external_replay_count_shift |
                                                        (has_bursty_input_ ? external_pause_flag : 0));
    }
  }

  /// After a gap that outlasts a caption, as after a suspension, earlier words would appear over
  /// unrelated pictures.
  void discard_lines_at_gap(SourceTime now) {
    const SourceTime previous_time = std::exchange(input_time_, now).value_or(now);
    if (now - previous_time <= display_duration) return;
    gap_end_ = now;
    lines_.clear();
    shown_size_ = 0;
  }

  /// A model reports its last sentence only after the gap, and its times are approximate.
  bool precedes_gap(const Sentence& sentence, SourceTime now) const {
    return gap_end_ && now - *gap_end_ < max_sentence_duration &&
           sentence.end < *gap_end_ - display_duration / 2;
  }

  std::string take_line(SourceTime now) {
    if (lines_.empty() || now < std::max(lines_.front().time, next_line_time_)) return {};
    Line line = std::move(lines_.front());
    next_line_time_ = now + std::min(line.reading_time, max_backlog_duration / std::ssize(lines_));
    lines_.pop_front();
    shown_size_ = line.partial_size;
    return std::move(line.text);
  }

  /// Each line appears when it is spoken, or else as soon as the earlier ones could be read. Text that an
  /// earlier version has shown is repeated only to fill a line.
  void schedule_lines(const Sentence& sentence, SourceTime now) {
    std::erase_if(lines_, [](const Line& line) { return line.is_optional; });
    for (Line& line : lines_) line.time = std::min(line.time, now);
    const auto earlier_count = std::ssize(lines_);
    const SourceTime start = std::clamp(sentence.start, now - max_sentence_duration, now);
    const Duration duration = std::clamp(sentence.end, start, start + max_sentence_duration) - start;
    const auto get_time = [&](size_t offset) {
      return start + duration * static_cast<int64_t>(offset) / std::ssize(sentence.text);
    };
    const bool is_over = start + duration <= now;
    for (std::string_view rest = sentence.text; !rest.empty();) {
      const size_t new_size = rest.size() - std::min(rest.size(), shown_size_);
      // Lines of similar size leave time to read each.
      const size_t line_count = (new_size + max_line_size - 1) / max_line_size;
      const std::string_view text = find_last_line(
          rest, line_count <= 1 ? max_line_size : std::min(new_size / line_count + 8, max_line_size));
      const SourceTime end_time = get_time(rest.size());
      Line line{.text = std::string(text),
                .time = get_time(rest.size() - text.size()),
                .is_optional = true,
                .is_repetition = true,
                .partial_size = sentence.is_final ? 0 : rest.size()};
      for (int64_t count = (end_time - line.time) / repeat_interval; count > 0; --count) {
        const SourceTime time = line.time + count * repeat_interval;
        if (time > now) lines_.insert(lines_.begin() + earlier_count, line)->time = time;
      }
      line.is_optional = !sentence.is_final;
      line.is_repetition = false;
      line.reading_time = reading_time_per_byte * static_cast<int64_t>(std::min(text.size(), new_size));
      if (!is_over) line.reading_time = std::min(line.reading_time, end_time - line.time);
      lines_.insert(lines_.begin() + earlier_count, std::move(line));
      rest.remove_suffix(text.size());
      if (rest.ends_with(' ')) rest.remove_suffix(1);
      if (rest.size() <= shown_size_) break;
    }
    if (sentence.is_final) shown_size_ = 0;
    if (lines_.size() > max_waiting_count)
      throw std::runtime_error(fmt::format("more than {} lines are waiting to be shown", max_waiting_count));
  }

  const ResultWriter write_result_;
  const bool has_replay_count_;
  const bool has_bursty_input_;
  SentenceReader reader_;
  ReplayTracker tracker_;
  std::deque<Line> lines_;
  /// While lines are queued, the latest result waits for the next unit: the last one must carry them all.
  std::optional<Result> held_result_;
  SourceTime next_line_time_ = SourceTime::min();
  SourceTime busy_start_time_;
  std::optional<SourceTime> input_time_;
  std::optional<SourceTime> gap_end_;
  std::optional<SourceTime> last_line_time_;
  /// The next unit is the first of another publisher session.
  bool is_restart_ = false;
  /// Of the sentence that is still growing.
  size_t shown_size_ = 0;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::audio, make_media_stage<CaptionsStage>);
}
