#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "adapters/directory/service.h"
#include "base/net/tls.h"

namespace tracksplit {

struct EtcdMemberOptions {
  /// The coordinator's name and advertised host.
  NodeOptions node;
  std::string program = "etcd";
  /// "IP:port", each with a fixed port.
  std::string client_listen_address;
  std::string peer_listen_address;
  /// Holds the member's data in "etcd" and its output in "etcd.log".
  std::filesystem::path directory;
  /// The peer ports of all coordinators, this one included. Each must report its member's get_status() in the
  /// field `store` of its status.
  std::vector<std::string> coordinator_addresses;
  /// Secures both etcd ports.
  std::optional<TlsFiles> tls;
  /// Secures the status queries.
  std::optional<TlsFiles> node_tls;
};

/// Runs one etcd member as a child process, from a thread of its own. It forms the cluster with the members
/// of the other coordinators, restarts etcd when it exits, and applies start_rule.h before each start.
class EtcdMember {
 public:
  /// Throws if the program is missing or too old, or an address has port 0.
  explicit EtcdMember(EtcdMemberOptions options);
  ~EtcdMember();

  /// Returns JSON. Any thread may call these two.
  std::string get_status() const;
  /// See MemberStatus::is_serving.
  bool is_serving() const;

 private:
  class Supervisor;
  std::unique_ptr<Supervisor> supervisor_;
};

}  // namespace tracksplit
