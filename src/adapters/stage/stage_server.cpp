#include "adapters/stage/stage_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "adapters/stage/external_protocol.h"
#include "base/net/poller.h"

namespace tracksplit {
namespace {

constexpr Duration min_restart_delay = 100ms;
constexpr Duration max_restart_delay = 30s;
constexpr size_t max_line_size = 200;

}  // namespace

void send_server_start_line(int socket, Source source) {
  const nlohmann::json start{{"version", stage_server_protocol_version},
                             {"source", source == Source::video ? "video" : "audio"}};
  const std::string line = start.dump() + '\n';
  // The socket's buffer is empty, and a program that has exited is reported by the read side.
  send(socket, line.data(), line.size(), MSG_NOSIGNAL);
}

void send_descriptor(int socket, int descriptor) {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof descriptor)> control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof descriptor);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  check_system_call(static_cast<int>(sendmsg(socket, &message, MSG_NOSIGNAL)),
                    "pass a session to a stage server");
}

StageServer::StageServer(Runtime& runtime, ProgramLauncher& launcher, std::filesystem::path path,
                         Source source, std::function<void()> on_change, Duration load_timeout)
    : runtime_(runtime),
      launcher_(launcher),
      path_(std::move(path)),
      source_(source),
      on_change_(std::move(on_change)),
      restart_delay_(min_restart_delay),
      load_timeout_(load_timeout),
      start_timer_(runtime.create_timer([this] { start_program(); })),
      load_timer_(runtime.create_timer([this] { handle_load_timeout(); })) {
  start_timer_->start_at(runtime.now());
}

StageServer::~StageServer() {
  if (program_) launcher_.get_poller().remove(program_->get_socket());
}

void StageServer::start_program() {
  try {
    program_ = launcher_.start_executable(path_);
  } catch (const std::system_error& error) {
    return stop_program(error.what());
  }
  send_server_start_line(program_->get_socket(), source_);
  launcher_.get_poller().add(program_->get_socket(), EPOLLIN, [this](uint32_t) { read_output(); });
  state_ = State::loading;
  load_timer_->start_at(runtime_.now() + load_timeout_);
  on_change_();
}

void StageServer::read_output() {
  std::array<char, max_line_size> buffer{};
  const ssize_t size = recv(program_->get_socket(), buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) return stop_program(program_->describe_exit());
  // Libraries print while they load, so any other line is ignored.
  for (const char character : std::span(buffer).first(size)) {
    if (character != '\n') {
      if (output_.size() < max_line_size) output_ += character;
      continue;
    }
    const std::string line = std::exchange(output_, {});
    if (state_ != State::loading) continue;
    if (line == "unsupported") {
      stop_program("does not serve this pool");
      return start_timer_->cancel();
    }
    if (line != "ready") continue;
    state_ = State::ready;
    restart_delay_ = min_restart_delay;
    last_answer_time_ = runtime_.get_observed_time();
    on_change_();
    try {
      for (const UniqueDescriptor& session : std::exchange(waiting_sessions_, {})) {
        send_descriptor(program_->get_socket(), session.get());
      }
    } catch (const std::system_error& error) {
      return stop_program(error.what());
    }
  }
}

void StageServer::handle_load_timeout() {
  if (state_ != State::loading) return;
  stop_program(fmt::format("was not ready within load_timeout_ms={}", load_timeout_ / 1ms));
  load_timeout_ *= 2;
}

UniqueDescriptor StageServer::open_session() {
  if (state_ == State::stopped) throw std::runtime_error(path_.filename().string() + " " + stop_cause_);
  auto [own_end, program_end] = create_program_sockets();
  if (state_ == State::ready) {
    send_descriptor(program_->get_socket(), program_end.get());
  } else {
    // Drops the sessions whose lease has ended.
    std::erase_if(waiting_sessions_, [](const UniqueDescriptor& session) {
      pollfd request{.fd = session.get()};
      return poll(&request, 1, 0) != 0;
    });
    waiting_sessions_.push_back(std::move(program_end));
  }
  return std::move(own_end);
}

void StageServer::handle_session_timeout(Instant start_time) {
  if (state_ == State::ready && last_answer_time_ <= start_time) stop_program("answers no session");
}

void StageServer::stop_program(const std::string& cause) {
  spdlog::warn("{} {}", path_.filename().string(), cause);
  if (program_) launcher_.get_poller().remove(program_->get_socket());
  program_ = nullptr;
  output_.clear();
  waiting_sessions_.clear();
  stop_cause_ = cause;
  state_ = State::stopped;
  start_timer_->start_at(runtime_.now() + restart_delay_);
  restart_delay_ = std::min(2 * restart_delay_, max_restart_delay);
  on_change_();
}

}  // namespace tracksplit
