#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>

#include "adapters/directory/directory_client.h"
#include "adapters/directory/service.h"
#include "app/config/config.h"
#include "base/net/tls.h"

namespace tracksplit {

class EventLoop;
class NodeGroup;

/// The flags that every role accepts.
struct NodeFlags {
  NodeOptions node;
  std::string data_directory;
  /// The peer addresses of the coordinators.
  std::vector<std::string> coordinators;
  std::string config_path;
  std::string credentials_directory;
  /// From stage programs and decoders, besides the credentials and the data directory.
  std::vector<std::string> hidden_paths;
  bool is_insecure = false;
  /// The value of each given flag whose name ends in "listen", the role's own flags included.
  std::map<std::string, std::string> listen_addresses;
  std::string metrics_listen_address;
  std::string log_level = "info";
  std::string log_format = "text";
  /// Set if the process runs several nodes. The group then owns the logging and the signals.
  NodeGroup* group = nullptr;
};

void configure_node_logging(const NodeFlags& flags);

/// A CLI11 check. Returns why `value` is not a valid name, or an empty string.
std::string validate_identifier(const std::string& value);

/// `flags` must outlive the parsing of `command`.
void add_node_flags(CLI::App& command, NodeFlags& flags);

/// The process around one role: logging, configuration, the locked data directory and its identity, the event
/// loop and signals. Construct it before starting any thread, and destroy the role before it.
class NodeRunner {
 public:
  /// Throws if the configuration is invalid, or if the data directory is in use or belongs to another node.
  NodeRunner(const NodeFlags& flags, Role role);
  ~NodeRunner();

  const Config& get_config() const;
  const NodeOptions& get_node_options() const;
  /// Empty without --credentials.
  std::optional<TlsFiles> get_tls_files() const;
  NodeId get_node_id() const;
  /// Absolute. Roles keep their files in subdirectories.
  const std::filesystem::path& get_data_directory() const;
  EventLoop& get_loop();
  /// See DirectoryClientOptions::check_stage. It applies only before the first get_directory().
  void set_stage_checker(decltype(DirectoryClientOptions::check_stage) check_stage);
  /// Created on first use, so a coordinator has none.
  DirectoryClient& get_directory();

  /// Runs the loop until `service` has drained after SIGTERM, or until SIGINT or a second SIGTERM.
  void run(Service& service);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
