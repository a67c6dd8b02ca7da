#include "media/gateway/srt_server.h"

#include <fmt/format.h>

#include "base/core/module.h"
#include "base/net/socket.h"

namespace tracksplit {

std::unique_ptr<SrtServer> start_srt_server(const std::string& address, SrtServer::Handlers handlers) {
  void* symbol = load_module_symbol("libtracksplit_srt.so", "tracksplit_create_srt_server");

  const SocketAddress socket_address = resolve_address(address);
  std::unique_ptr<SrtServer> server;
  try {
    reinterpret_cast<decltype(&tracksplit_create_srt_server)>(symbol)(
        socket_address.get(), socket_address.size, std::move(handlers), server);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for SRT on {}: {}", address, error.what()));
  }
  return server;
}

}  // namespace tracksplit
