#pragma once

#include <set>
#include <string>
#include <vector>

namespace tracksplit {

struct Host {
  /// The name or IPv4 address that other nodes dial.
  std::string address;
  /// The one that clients dial; empty if it is the same.
  std::string public_address;
  std::string zone;
  /// The names of its systemd instances, such as "merger" or "video".
  std::set<std::string> roles;
};

/// Parses items of the form HOST[=PUBLIC_HOST][/ZONE[/ROLE,...]]. Hosts without a zone take turns in three
/// zones. Those without roles get every data role, and the first of a zone also a coordinator, up to three.
/// Throws std::invalid_argument unless the result is a working cluster.
std::vector<Host> parse_host_list(const std::vector<std::string>& items);

}  // namespace tracksplit
