#include "media/stages/stage_main.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <mutex>

#include "adapters/stage/external_protocol.h"
#include "base/net/socket.h"
#include "media/stages/ffmpeg.h"

namespace tracksplit {
namespace {

/// Returns false at the end of the input.
bool read_input(void* target, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = read(STDIN_FILENO, static_cast<uint8_t*>(target) + offset, size - offset);
    if (count == 0) return false;
    if (count < 0 && errno == EINTR) continue;
    offset += check_system_call(static_cast<int>(count), "read from standard input");
  }
  return true;
}

bool wait_for_input(Duration timeout) {
  pollfd request{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) != 0;
}

nlohmann::json read_start_line(Source source) {
  std::string line;
  for (char character = 0; read_input(&character, 1) && character != '\n';) line += character;
  auto start = nlohmann::json::parse(line);
  if (start.at("version") != external_protocol_version) {
    throw std::runtime_error(fmt::format("protocol version={} differs from expected_version={}",
                                         start.at("version").dump(), external_protocol_version));
  }
  const std::string expected_source = source == Source::video ? "video" : "audio";
  if (start.at("format") != "h264_aac" || start.at("source") != expected_source) {
    throw std::invalid_argument(fmt::format("this stage needs h264_aac {}, not format={} source={}",
                                            expected_source, start.at("format").dump(),
                                            start.at("source").dump()));
  }
  return start;
}

/// Passes the notices of pauses and restarts before the unit to `stage`.
std::optional<Unit> read_unit(Source source, MediaStage& stage) {
  ExternalInputHeader header;
  while (true) {
    if (!read_input(&header, sizeof header)) return std::nullopt;
    if ((header.flags & external_pause_flag) == 0) break;
    stage.handle_pause();
  }
  if (header.payload_size > max_payload_size) {
    throw std::runtime_error(
        fmt::format("payload_size={} exceeds max_payload_size={}", header.payload_size, max_payload_size));
  }
  Unit unit{.source = source,
            .flags = static_cast<uint8_t>(header.flags),
            .timestamp = SourceTime(Duration(header.timestamp_us)),
            .presentation_offset_us = header.presentation_offset_us,
            .duration_us = header.duration_us,
            .payload = Bytes::allocate(header.payload_size)};
  if (!read_input(unit.payload.get_writable_data(), unit.payload.size())) return std::nullopt;
  if ((header.flags & external_restart_flag) != 0) stage.handle_restart(unit.timestamp);
  return unit;
}

std::string read_annotation() {
  uint32_t size = 0;
  if (read_input(&size, sizeof size) && size <= max_annotation_size) {
    std::string text(size, '\0');
    if (read_input(text.data(), size)) return text;
  }
  throw std::runtime_error(fmt::format("cannot read an annotation of annotation_size={}", size));
}

/// Takes standard output over, so that whatever a library prints goes to standard error.
class AnswerStream {
 public:
  AnswerStream() : file_(fdopen(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0), "wb")) {
    dup2(STDERR_FILENO, STDOUT_FILENO);
  }

  /// Returns false if the processor is gone.
  bool write_answer(std::span<const uint8_t> payload, uint32_t flags) {
    const ExternalOutputHeader header{.payload_size = static_cast<uint32_t>(payload.size()), .flags = flags};
    return file_ != nullptr && fwrite(&header, sizeof header, 1, file_) == 1 &&
           (payload.empty() || fwrite(payload.data(), payload.size(), 1, file_) == 1) && fflush(file_) == 0;
  }

 private:
  FILE* file_;
};

/// Answers each decode-only unit as soon as all earlier units have their answers. Thread-safe.
class AnswerSequencer {
 public:
  explicit AnswerSequencer(AnswerStream& answers) : answers_(answers) {}

  void add_live_unit() {
    const std::scoped_lock lock(mutex_);
    decode_only_counts_.push_back(0);
  }

  void add_decode_only_unit() {
    const std::scoped_lock lock(mutex_);
    if (decode_only_counts_.empty()) return write_answer({}, 0);
    ++decode_only_counts_.back();
  }

  void write_result(std::span<const uint8_t> payload, uint32_t flags) {
    const std::scoped_lock lock(mutex_);
    if (decode_only_counts_.empty()) throw std::logic_error("the stage has more results than live units");
    write_answer(payload, flags);
    for (size_t index = 0; index < decode_only_counts_.front(); ++index) write_answer({}, 0);
    decode_only_counts_.pop_front();
  }

 private:
  void write_answer(std::span<const uint8_t> payload, uint32_t flags) {
    if (!answers_.write_answer(payload, flags)) throw std::runtime_error("cannot write to standard output");
  }

  AnswerStream& answers_;
  std::mutex mutex_;
  /// For each unanswered live unit, the number of decode-only units that directly follow it.
  std::deque<size_t> decode_only_counts_;
};

void serve_lease(Source source, const MediaStageFactory& create_stage, AnswerStream& answers) {
  AnswerSequencer sequencer(answers);
  const nlohmann::json start_line = read_start_line(source);
  const bool has_annotations = start_line.value("has_annotations", false);
  StageStart start{.language = start_line.at("language"),
                   .parameters = StageParameters(start_line.at("parameters")),
                   .is_analyser = start_line.contains("lane"),
                   .has_annotations = has_annotations,
                   .max_latency = start_line.value("max_latency_ms", int64_t{0}) * 1ms,
                   .has_sentences = start_line.value("has_sentences", false),
                   .max_replay_time = start_line.value("max_replay_ms", int64_t{0}) * 1ms,
                   .may_lack_history = start_line.value("may_lack_history", false),
                   .has_bursty_input = start_line.value("has_bursty_input", false)};
  start.has_replay_count = start_line.value("has_replay_count", start.has_sentences);
  const std::unique_ptr<MediaStage> stage =
      create_stage(start, std::bind_front(&AnswerSequencer::write_result, &sequencer));
  start.parameters.reject_unused_keys();
  while (const std::optional<Unit> unit = read_unit(source, *stage)) {
    const std::string annotation = has_annotations ? read_annotation() : "";
    if (unit->has_flag(unit_flags::decode_only)) {
      stage->process_unit(*unit);
      sequencer.add_decode_only_unit();
    } else {
      sequencer.add_live_unit();
      if (has_annotations) stage->add_annotation(annotation);
      stage->process_unit(*unit);
    }
    if (!wait_for_input(0us) && !wait_for_input(stage->handle_empty_input())) stage->handle_idle();
  }
  stage->finish_stream();
}

}  // namespace

int run_stage_program(Source source, const MediaStageFactory& create_stage) {
  if (isatty(STDIN_FILENO) != 0) {
    fmt::print(stderr, "This is a stage program; `tracksplit processor` starts it.\n");
    return EXIT_FAILURE;
  }
  std::signal(SIGPIPE, SIG_IGN);
  // A damaged stream would otherwise write several lines per unit to the processor's log.
  av_log_set_level(AV_LOG_FATAL);
  AnswerStream answers;
  try {
    serve_lease(source, create_stage, answers);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    answers.write_answer(Bytes::copy_from(std::string_view(error.what())), external_error_flag);
    return EXIT_FAILURE;
  }
}

}  // namespace tracksplit
