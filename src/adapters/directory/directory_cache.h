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
  /// Formats 1 to 4 have stored a merger's whole view here.
  RetiredField<Bytes> stored_view;
};

Bytes encode_directory_cache(const DirectoryCache& cache);

/// Empty `bytes` give an empty cache. Throws std::runtime_error if they are damaged or of an unknown format.
DirectoryCache decode_directory_cache(const Bytes& bytes);

}  // namespace tracksplit
