#pragma once

#include <filesystem>

#include "app/deployment/host_list.h"

namespace tracksplit {

struct DeploymentRequest {
  std::vector<Host> hosts;
  /// Must not exist.
  std::filesystem::path output_directory;
  /// That of an earlier deployment, whose nodes and tokens then stay valid. Empty creates one in the output.
  std::filesystem::path authority_directory;
  /// The configuration of all nodes; empty uses the defaults.
  std::string config_path;
  /// Further names that clients dial, such as a load balancer's.
  std::vector<std::string> shared_hosts;
  bool has_api_keys = false;
};

/// Writes the operator's credentials and environment, and for each host a directory for `tracksplit-host`.
/// Throws std::exception with the cause, and then leaves no output.
void write_host_directories(const DeploymentRequest& request);

}  // namespace tracksplit
