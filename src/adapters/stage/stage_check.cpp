#include "adapters/stage/stage_check.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "adapters/stage/external_protocol.h"
#include "adapters/stage/external_stage.h"
#include "adapters/stage/program_launcher.h"

namespace tracksplit {

void check_stage_program(ProgramLauncher& launcher, const OfferLease& offer) {
  std::unique_ptr<StageProgram> program;
  try {
    program = launcher.start_program(offer.track.stage.kind);
  } catch (const std::invalid_argument&) {
    return;
  }
  const int socket = program->get_socket();
  constexpr timeval timeout{.tv_sec = 20};
  check_system_call(fcntl(socket, F_SETFL, 0), "fcntl");
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    check_system_call(setsockopt(socket, SOL_SOCKET, option, &timeout, sizeof timeout), "setsockopt");
  const std::string start_line = format_start_line(offer);
  send(socket, start_line.data(), start_line.size(), MSG_NOSIGNAL);
  shutdown(socket, SHUT_WR);

  ExternalOutputHeader header;
  if (recv(socket, &header, sizeof header, MSG_WAITALL) != sizeof header ||
      header.flags != external_error_flag)
    return;
  std::string message(std::min<size_t>(header.payload_size, max_stage_error_size), '\0');
  message.resize(std::max<ssize_t>(recv(socket, message.data(), message.size(), MSG_WAITALL), 0));
  throw std::invalid_argument(fmt::format("stage {:?}: {}{} failed: {:?}", offer.track.name,
                                          stage_program_prefix, offer.track.stage.kind, message));
}

}  // namespace tracksplit
