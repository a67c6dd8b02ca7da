#pragma once

#include <prometheus/client_metric.h>

#include <nlohmann/json.hpp>

#include "protocol/peer/link_messages.h"

namespace tracksplit {

/// What a node of any role reports about itself: as JSON on its peer port, and as Prometheus metrics.
struct StatusDocument {
  std::string name;
  Role role = Role::coordinator;
  NodeId node_id = NodeId::none;
  bool is_ready = false;
  /// Tracks, channels or clients, by role.
  uint64_t item_count = 0;
  /// Objects of numbers. Each key ends in its unit, from which the name of its metric follows.
  nlohmann::json counters = nlohmann::json::object();
  nlohmann::json gauges = nlohmann::json::object();
  /// Of durations; exported only as metrics.
  std::map<std::string, prometheus::ClientMetric> histograms;
  /// By channel name: further gauges, exported only as metrics with the label `channel`.
  std::map<std::string, nlohmann::json> channel_gauges;
  /// The role's further members of the JSON object.
  nlohmann::json details = nlohmann::json::object();
};

const char* get_role_name(Role role);

/// Returns the JSON of a StatusReply.
std::string format_status(StatusDocument status);

}  // namespace tracksplit
