#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "base/net/socket.h"

namespace tracksplit {

/// The connection to a model program, which reads its standard input and answers on descriptor 3. Its
/// standard output goes to standard error, so that whatever a library prints is no answer.
class ModelProcess {
 public:
  static constexpr int protocol_version = 1;

  /// Forks, and returns in the child. The parent executes the null-terminated `arguments`, so the process
  /// whose CPU time the processor measures, and which it kills, is the model. Call it before starting a
  /// thread.
  explicit ModelProcess(char* const* arguments);

  /// These block, and throw std::runtime_error if the model has exited.
  void write_bytes(std::span<const uint8_t> bytes) const;
  void write_line(const nlohmann::json& message) const;
  /// Returns a line with its newline.
  std::string read_line();
  std::string read_bytes(size_t size);

 private:
  void receive_bytes();

  UniqueDescriptor socket_;
  std::string unread_text_;
};

}  // namespace tracksplit
