#include "media_ingest/srt_server.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <filesystem>

#include "net/socket.h"

namespace tracksplit {

std::unique_ptr<SrtServer> start_srt_server(const std::string& address, SrtServer::Handlers handlers) {
  constexpr const char* module_name = "libtracksplit_srt.so";
  // Beside the program in a build tree, and in the library directory once installed.
  const auto program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  auto path = program_directory / module_name;
  if (!std::filesystem::exists(path)) {
    path = program_directory.parent_path() / TRACKSPLIT_LIBRARY_DIRECTORY / "tracksplit" / module_name;
  }
  // Never unloaded: libsrt keeps threads of its own.
  void* module = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = module == nullptr ? nullptr : dlsym(module, "tracksplit_create_srt_server");
  if (symbol == nullptr) throw std::runtime_error(fmt::format("cannot load the SRT module: {}", dlerror()));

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
