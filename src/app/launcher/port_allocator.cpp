#include "app/launcher/port_allocator.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "base/core/time.h"

namespace tracksplit {
namespace {

constexpr int block_size = 32;
constexpr int first_port = 10240;
constexpr int end_port = 32768;
constexpr int port_count = end_port - first_port;
/// After its launcher is killed, a node such as an etcd member keeps its ports until it has finished exiting.
constexpr Duration release_timeout = 3s;

/// Returns a closed descriptor if the port is in use.
UniqueDescriptor bind_port(uint16_t port) {
  UniqueDescriptor probe(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return {};
  return probe;
}

}  // namespace

PortAllocator::PortAllocator(std::filesystem::path path) : path_(std::move(path)) {
  std::ifstream file(path_);
  uint16_t port = 0;
  for (std::string key; file >> key >> port;) ports_[key] = port;
  std::random_device random;
  next_port_ = static_cast<int>(random() % port_count) / block_size * block_size;
}

uint16_t PortAllocator::get_port(const std::string& key) {
  const auto found = ports_.find(key);
  const bool is_new = found == ports_.end();
  const uint16_t port = is_new ? find_free_port() : found->second;
  const auto deadline = std::chrono::steady_clock::now() + release_timeout;
  for (; !reserve_port(port); std::this_thread::sleep_for(10ms)) {
    if (std::chrono::steady_clock::now() < deadline) continue;
    throw std::runtime_error(fmt::format("port {} for {} is in use by another process", port, key));
  }
  if (is_new) {
    ports_[key] = port;
    if (!(std::ofstream(path_, std::ios::app) << key << ' ' << port << std::endl)) {
      throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
    }
  }
  return port;
}

bool PortAllocator::reserve_port(uint16_t port) {
  UniqueDescriptor holder = reserve_block(port / block_size) ? bind_port(port) : UniqueDescriptor();
  if (!holder.is_open()) return false;
  port_holders_[port] = std::move(holder);
  return true;
}

bool PortAllocator::reserve_block(int block_index) {
  if (block_locks_.contains(block_index)) return true;
  // An abstract socket name has the same scope as the ports, and the kernel releases it with the process.
  UniqueDescriptor lock(check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "tracksplit-port-block-{}", block_index);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return false;
  block_locks_.emplace(block_index, std::move(lock));
  return true;
}

uint16_t PortAllocator::find_free_port() {
  for (int attempt = 0; attempt < port_count; ++attempt) {
    const auto port = static_cast<uint16_t>(first_port + next_port_++ % port_count);
    const bool is_assigned =
        std::ranges::any_of(ports_, [&](const auto& entry) { return entry.second == port; });
    if (!is_assigned && reserve_port(port)) return port;
  }
  throw std::runtime_error(fmt::format("no free port from {} to {}", first_port, end_port - 1));
}

}  // namespace tracksplit
