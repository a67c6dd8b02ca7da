#pragma once

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// An edge with --exports-only.
inline bool only_exports(const NodeEntry& node) {
  return node.client_address.empty() && node.max_export_count != 0;
}

}  // namespace tracksplit
