#pragma once

#include <map>

#include "adapters/links/link_pool.h"
#include "adapters/object_store/store_config.h"
#include "adapters/storage/write_ahead_log_options.h"
#include "app/config/config_table.h"
#include "base/net/event_loop.h"
#include "channel/lease/duplicate_selection.h"
#include "roles/coordinator/cluster_policy.h"
#include "roles/edge/edge_options.h"
#include "roles/ingest/ingest_options.h"
#include "roles/processor/thread_pool_options.h"

namespace tracksplit {

struct SecurityConfig {
  /// Client ports use TLS if they have a certificate: this one, or else that of the node's credentials.
  bool is_client_tls_enabled = true;
  std::string client_certificate;
  std::string client_key;
  bool requires_playback_tokens = false;
  bool requires_sandbox = true;
};

struct WebhookConfig {
  /// Empty disables webhooks.
  std::string url;
  std::string secret_file;
  /// Empty selects the system's certificate authorities.
  std::string ca_file;
};

/// The cluster configuration; docs/operating/configuration.md describes its keys. All nodes can share one
/// file, and each validates all of it. What differs between nodes of a role is on the command line.
struct Config {
  ClusterPolicy policy;
  EdgeOptions edge;
  SecurityConfig security;
  IngestOptions ingest;
  ThreadPoolOptions processor;
  DuplicateOptions duplicates;
  LinkOptions links;
  std::map<Role, EventLoopOptions> event_loops;
  WriteAheadLogOptions storage;
  WebhookConfig webhook;
  StoreConfigs stores;
  /// For RTMPS servers; empty selects the system's certificate authorities.
  std::string push_ca_file;
};

/// Throws ConfigError.
Config read_config(const ConfigTable& root);

}  // namespace tracksplit
