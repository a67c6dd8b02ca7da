#pragma once

#include <algorithm>
#include <mutex>
#include <random>

#include "adapters/directory/directory.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// The WHIP addresses of some other ingests, at which a publisher continues if this one fails.
class OtherIngestList {
 public:
  OtherIngestList(Runtime& runtime, const Directory& directory)
      : timer_(runtime, update_interval,
               [this, &runtime, &directory] { update_addresses(runtime, directory); }) {}

  /// Any thread may call it.
  std::vector<std::string> get_addresses() const {
    const std::lock_guard lock(mutex_);
    return addresses_;
  }

 private:
  static constexpr Duration update_interval = 1s;
  static constexpr size_t max_address_count = 4;

  /// The choice is random, so that the publishers of a failed ingest spread over all others.
  void update_addresses(Runtime& runtime, const Directory& directory) {
    std::vector<std::string> addresses;
    for (const auto& [id, node] : directory.get_nodes()) {
      if (node.role == Role::ingest && node.state == NodeState::up && !node.http_address.empty() &&
          id != directory.get_self_id())
        addresses.push_back(node.http_address);
    }
    std::ranges::shuffle(addresses, std::minstd_rand(runtime.generate_random()));
    addresses.resize(std::min(addresses.size(), max_address_count));
    const std::lock_guard lock(mutex_);
    addresses_ = std::move(addresses);
  }

  mutable std::mutex mutex_;
  std::vector<std::string> addresses_;
  PeriodicTimer timer_;
};

}  // namespace tracksplit
