#include "media/stages/model_process.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/core/unit.h"

namespace tracksplit {
namespace {

constexpr int answer_descriptor = 3;
constexpr int command_not_found_status = 127;

/// Returns the size that a read or write has transferred.
size_t check_transfer(ssize_t result) {
  if (result > 0) return result;
  if (result < 0 && errno == EINTR) return 0;
  throw std::runtime_error("the model has exited; its standard error is in the processor's log");
}

[[noreturn]] void execute_model(char* const* arguments, int socket) {
  dup2(socket, STDIN_FILENO);
  dup2(STDIN_FILENO, answer_descriptor);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  execvp(arguments[0], arguments);
  fmt::print(stderr, "cannot start {}: {}\n", arguments[0], std::generic_category().message(errno));
  _exit(command_not_found_status);
}

}  // namespace

ModelProcess::ModelProcess(char* const* arguments) {
  std::array<int, 2> ends{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  socket_ = UniqueDescriptor(ends[0]);
  const UniqueDescriptor model_end(ends[1]);
  if (check_system_call(fork(), "fork") != 0) execute_model(arguments, model_end.get());
}

void ModelProcess::write_bytes(std::span<const uint8_t> bytes) const {
  while (!bytes.empty())
    bytes = bytes.subspan(check_transfer(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)));
}

void ModelProcess::write_line(const nlohmann::json& message) const {
  write_bytes(Bytes::copy_from(std::string_view(message.dump() + '\n')));
}

std::string ModelProcess::read_line() {
  while (unread_text_.find('\n') == std::string::npos) {
    if (unread_text_.size() > max_payload_size)
      throw std::runtime_error(
          fmt::format("the model sent no newline in byte_count={}", unread_text_.size()));
    receive_bytes();
  }
  return read_bytes(unread_text_.find('\n') + 1);
}

std::string ModelProcess::read_bytes(size_t size) {
  while (unread_text_.size() < size) receive_bytes();
  std::string bytes = unread_text_.substr(0, size);
  unread_text_.erase(0, size);
  return bytes;
}

void ModelProcess::receive_bytes() {
  std::array<char, 4096> buffer{};
  unread_text_.append(buffer.data(), check_transfer(recv(socket_.get(), buffer.data(), buffer.size(), 0)));
}

}  // namespace tracksplit
