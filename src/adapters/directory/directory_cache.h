#pragma once

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// What a node needs after a restart to obtain the directory without a coordinator. It holds no channel, so a
/// restarted merger never acts on an outdated placement.
struct DirectoryCache {
  struct Merger {
    NodeId id = NodeId::none;
    std::string peer_address;

    bool operator==(const Merger&) const = default;
  };

  ViewVersion version;
  std::vector<Merger> mergers;
};

Bytes encode_directory_cache(const DirectoryCache& cache);

/// Empty `bytes` give an empty cache. Throws std::runtime_error if they are damaged or of an unknown format.
DirectoryCache decode_directory_cache(const Bytes& bytes);

}  // namespace tracksplit
