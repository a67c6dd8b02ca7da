#pragma once

#include <filesystem>
#include <optional>

#include "base/net/socket.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

/// A node's exclusively locked data directory and the identity stored in it.
class DataDirectory {
 public:
  /// Creates the directory and a new identity if needed. Throws if another process holds the directory, or if
  /// its identity is damaged or belongs to another name or role.
  DataDirectory(const std::filesystem::path& path, const std::string& node_name, Role role);

  const std::filesystem::path& get_path() const { return path_; }
  NodeId get_node_id() const { return node_id_; }

  /// Returns nothing if the file does not exist.
  std::optional<std::string> read_file(const std::string& name) const;
  /// Atomic and durable.
  void replace_file(const std::string& name, const Bytes& content) const;

 private:
  std::filesystem::path path_;
  UniqueDescriptor lock_;
  NodeId node_id_ = NodeId::none;
};

}  // namespace tracksplit
