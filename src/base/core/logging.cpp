#include "base/core/logging.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/core/queued_log_sink.h"

namespace tracksplit {
namespace {

nlohmann::ordered_json parse_fields(std::string_view message) {
  auto fields = nlohmann::ordered_json::object();
  for (size_t equals = 0; (equals = message.find('=')) != std::string_view::npos;) {
    const size_t key_start = message.rfind(' ', equals) + 1;
    const std::string key(message.substr(key_start, equals - key_start));
    message.remove_prefix(equals + 1);
    const char terminator = message.starts_with('\'') || message.starts_with('"') ? message.front() : ' ';
    if (terminator != ' ') message.remove_prefix(1);
    const std::string_view value = message.substr(0, message.find(terminator));
    message.remove_prefix(value.size());
    if (!key.empty()) fields.emplace(key, value);
  }
  return fields;
}

class LineFormatter final : public spdlog::formatter {
 public:
  explicit LineFormatter(LogFormat format) : format_(format) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const auto to_view = [](spdlog::string_view_t text) {
      return std::string_view(text.data(), text.size());
    };
    const std::string time =
        fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(spdlog::log_clock::to_time_t(record.time)),
                    record.time.time_since_epoch() / std::chrono::microseconds(1) % 1'000'000);
    fmt::format_to(std::back_inserter(output), "{}\n",
                   format_log_line(format_, time, to_view(spdlog::level::to_string_view(record.level)),
                                   to_view(record.logger_name), to_view(record.payload)));
  }
  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<LineFormatter>(format_);
  }

 private:
  LogFormat format_;
};

}  // namespace

std::string format_log_line(LogFormat format, std::string_view time, std::string_view level,
                            std::string_view node_name, std::string_view message) {
  if (format == LogFormat::json) {
    const nlohmann::ordered_json line{{"time", time},
                                      {"level", level},
                                      {"node", node_name},
                                      {"message", message},
                                      {"fields", parse_fields(message)}};
    return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
  std::string line = fmt::format("{} {} ", time, level);
  for (const unsigned char character : message) {
    if (std::iscntrl(character) != 0) {
      line += fmt::format("\\x{:02x}", character);
    } else {
      line += static_cast<char>(character);
    }
  }
  return line;
}

void configure_logging(const std::string& node_name, const std::string& level, LogFormat format) {
  // A file has no reader that could stop, and keeps the last lines of a process that is killed.
  struct stat status {};
  const bool is_file = ::fstat(STDERR_FILENO, &status) == 0 && S_ISREG(status.st_mode);
  spdlog::set_default_logger(is_file ? spdlog::stderr_logger_mt(node_name)
                                     : spdlog::create<QueuedLogSink>(node_name, STDERR_FILENO));
  spdlog::flush_on(spdlog::level::critical);
  spdlog::set_formatter(std::make_unique<LineFormatter>(format));
  spdlog::set_level(spdlog::level::from_str(level));
}

}  // namespace tracksplit
