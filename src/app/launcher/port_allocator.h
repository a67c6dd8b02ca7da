#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/net/socket.h"

namespace tracksplit {

/// Assigns loopback ports that stay reserved while their node is down. They lie in blocks that no other
/// allocator on this machine holds.
class PortAllocator {
 public:
  /// Loads and saves the assignments at `path`.
  explicit PortAllocator(std::filesystem::path path);

  /// Returns the port that `key` had before, or else a free one. Throws if the port stays in use.
  uint16_t get_port(const std::string& key);
  /// Reserves `port` without saving an assignment. Returns false if it is in use.
  bool reserve_port(uint16_t port);

 private:
  bool reserve_block(int block_index);
  uint16_t find_free_port();

  std::filesystem::path path_;
  std::map<std::string, uint16_t> ports_;
  std::map<int, UniqueDescriptor> block_locks_;
  /// Bound but not listening. A server with SO_REUSEADDR can still take the port, but an outgoing connection
  /// cannot, whatever the ephemeral range is.
  std::map<uint16_t, UniqueDescriptor> port_holders_;
  int next_port_ = 0;
};

}  // namespace tracksplit
