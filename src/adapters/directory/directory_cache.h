#pragma once

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// What a node needs after a restart to obtain the directory without a coordinator.
struct DirectoryCache {
  static constexpr size_t base_field_count = 2;
  struct Merger {
    NodeId id = NodeId::none;
    std::string peer_address;

    bool operator==(const Merger&) const = default;
  };

  ViewVersion version;
  std::vector<Merger> mergers;
  /// Mergers: an encoded snapshot with the configurations of their replicas, or empty. It repairs a metadata
  /// store that was rolled back. It never becomes the view, so no merger acts on an outdated placement.
  Bytes stored_view;
};

Bytes encode_directory_cache(const DirectoryCache& cache);

/// Empty `bytes` give an empty cache. Throws std::runtime_error if they are damaged or of an unknown format.
DirectoryCache decode_directory_cache(const Bytes& bytes);

}  // namespace tracksplit
