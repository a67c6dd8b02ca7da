#pragma once

#include <cstdint>
#include <string>

namespace tracksplit {

enum class LogFormat : uint8_t { text, json };

/// Formats a message of the form "event: key=value key='two words'" as one line, without its line break.
/// Control characters are escaped, so text from a client cannot forge a line. As JSON, each key becomes a
/// member of "fields".
std::string format_log_line(LogFormat format, std::string_view time, std::string_view level,
                            std::string_view node_name, std::string_view message);

/// Sends spdlog's default logger to standard error. A reader that stops costs lines, and blocks no caller.
void configure_logging(const std::string& node_name, const std::string& level, LogFormat format);

}  // namespace tracksplit
