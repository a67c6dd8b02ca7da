#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/gap_log.h"

namespace tracksplit::bench {

/// Learns of the merger failures that others inject, from the active coordinator's status.
class MergerWatch {
 public:
  /// `status` lists the nodes, and the channels with their replicas.
  void update(const nlohmann::json& status, Duration now);
  const std::vector<MergerFailure>& get_failures() const { return failures_; }

 private:
  /// As of the last status in which the merger ran: a repair may have replaced its replicas since.
  std::map<std::string, std::set<std::string>> channels_by_merger_;
  std::vector<MergerFailure> failures_;
};

}  // namespace tracksplit::bench
