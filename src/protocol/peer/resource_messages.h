#pragma once

#include <string>

#include "base/wire/frame.h"

namespace tracksplit {

inline constexpr uint32_t max_list_page_size = 1000;

/// Selects a page of a list that is ordered by name. Empty fields select everything.
struct ListQuery {
  static constexpr size_t base_field_count = 8;
  /// The page starts after this name.
  std::string cursor;
  uint32_t max_count = 100;
  std::string prefix;
  std::string state;
  /// Only for shows.
  std::string pipeline;
  /// Only for channels.
  std::string condition;
  /// Only for nodes.
  std::string role;
  std::string zone;

  bool operator==(const ListQuery&) const = default;
};

enum class ResourceKind : uint8_t { show, channel, pipeline, recording, node };
/// `patch` applies a JSON merge patch.
enum class ResourceMethod : uint8_t { get, list, put, patch, remove };

/// An operator's request about a JSON document. The answer is an AdminReply, whose message is JSON if its
/// outcome is ok.
struct ResourceRequest {
  static constexpr MessageType type = 260;
  static constexpr size_t base_field_count = 5;
  ResourceKind kind = ResourceKind::show;
  ResourceMethod method = ResourceMethod::get;
  std::string name;
  /// JSON; for a pipeline, TOML.
  std::string body;
  ListQuery query;
};

}  // namespace tracksplit
