#include "adapters/stage/stage_check.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "adapters/stage/external_protocol.h"
#include "adapters/stage/external_stage.h"
#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/stage_server.h"

namespace tracksplit {
namespace {

void make_blocking(int socket) {
  constexpr timeval timeout{.tv_sec = 20};
  check_system_call(fcntl(socket, F_SETFL, 0), "fcntl");
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    check_system_call(setsockopt(socket, SOL_SOCKET, option, &timeout, sizeof timeout), "setsockopt");
}

bool wait_until_ready(int server_socket) {
  std::string line;
  for (char character = 0; recv(server_socket, &character, 1, 0) == 1;) {
    line += character;
    if (line == "ready\n" || line == "unsupported\n") break;
    if (character == '\n') line.clear();
  }
  return line == "ready\n";
}

void run_empty_lease(int socket, const OfferLease& offer, std::string_view program_prefix) {
  make_blocking(socket);
  const std::string start_line = format_start_line(offer);
  send(socket, start_line.data(), start_line.size(), MSG_NOSIGNAL);
  shutdown(socket, SHUT_WR);

  ExternalOutputHeader header;
  if (recv(socket, &header, sizeof header, MSG_WAITALL) != sizeof header ||
      header.flags != external_error_flag)
    return;
  std::string message(std::min<size_t>(header.payload_size, max_stage_error_size), '\0');
  message.resize(std::max<ssize_t>(recv(socket, message.data(), message.size(), MSG_WAITALL), 0));
  throw std::invalid_argument(fmt::format("stage {:?}: {}{} failed: {:?}", offer.track.name, program_prefix,
                                          offer.track.stage.kind, message));
}

void check_stage_server(const StageProgram& server, const OfferLease& offer) {
  make_blocking(server.get_socket());
  send_server_start_line(server.get_socket(), offer.track.source);
  if (!wait_until_ready(server.get_socket())) return;
  auto [own_end, program_end] = create_program_sockets();
  send_descriptor(server.get_socket(), std::exchange(program_end, {}).get());
  run_empty_lease(own_end.get(), offer, stage_server_prefix);
}

}  // namespace

void check_stage_position(const std::string& name, const StageConfig& stage, const StagePosition& position) {
  if (!is_bundled_program(stage)) return;
  const auto require_condition = [&](bool condition, std::string_view requirement) {
    if (!condition)
      throw std::invalid_argument(fmt::format("stage {:?}: kind {:?} {}", name, stage.kind, requirement));
  };
  const bool is_detector = stage.kind == "detect_faces";
  const bool is_face_blur = stage.kind == get_face_blur_config().kind;
  const bool is_video = is_detector || is_face_blur || stage.kind == "render";
  require_condition(is_video == (position.source == Source::video),
                    is_video ? R"(needs source = "video")" : R"(needs source = "audio")");
  require_condition(is_detector == position.is_analyser,
                    is_detector ? R"(must be the input of another video stage, such as one of kind "render")"
                                : "returns no annotations, so it cannot be the input of a video stage");
  require_condition(!is_face_blur || !position.has_input,
                    R"(reads no annotations, so it cannot have an input: use "detect_faces" and "render")");
}

void check_stage_program(ProgramLauncher& launcher, const OfferLease& offer) {
  const auto servers = launcher.list_servers();
  if (const auto found = servers.find(offer.track.stage.kind); found != servers.end())
    return check_stage_server(*launcher.start_executable(found->second), offer);
  std::unique_ptr<StageProgram> program;
  try {
    program = launcher.start_program(offer.track.stage.kind);
  } catch (const std::invalid_argument&) {
    return;
  }
  check_started_program(*program, offer);
}

void check_started_program(const StageProgram& program, const OfferLease& offer) {
  run_empty_lease(program.get_socket(), offer, stage_program_prefix);
}

}  // namespace tracksplit
