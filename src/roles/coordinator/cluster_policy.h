#pragma once

#include <functional>
#include <stdexcept>

#include "roles/coordinator/admission/processor_capacity.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"

namespace tracksplit {

/// What shows may record and push.
struct ExportPolicy {
  /// The names of the configured stores.
  std::vector<std::string> stores;
  /// The least retention of a recorded broadcast, and so the longest outage of a store that leaves no gap.
  Duration max_backlog = 120s;
  /// "host" or "host:port" of the RTMP servers; "*" allows any.
  std::vector<std::string> push_hosts;
};

/// The part of the cluster configuration that the active coordinator applies.
struct ClusterPolicy {
  std::vector<PipelineConfig> pipelines{make_synthetic_pipeline()};
  /// Reads the text of a stored pipeline. Throws std::invalid_argument.
  std::function<PipelineConfig(const std::string&)> parse_pipeline =
      [](const std::string&) -> PipelineConfig {
    throw std::invalid_argument("this coordinator cannot read pipelines");
  };
  /// Only with credentials: the pipeline for publish tokens that name none, or empty if they get none.
  std::optional<std::string> publish_pipeline;
  /// The base URLs of shows, such as those of a load balancer or a CDN. Empty selects those of a node.
  std::vector<std::string> ingest_urls;
  std::vector<std::string> playback_urls;
  Duration retention = 60s;
  ExportPolicy exports;
  uint8_t payload_copy_count = min_payload_copy_count;
  HeadroomPolicy headroom;
  /// What the replicas of one merger may keep in memory for playout and output delays.
  uint64_t max_delay_memory_size = uint64_t{2} << 30U;
  /// What both pools together may reserve, if their processors share cores.
  std::optional<double> max_stage_cores;
  /// The replicas of a merger that has been silent for this long move to other mergers. Of the 3 s that a
  /// repair may take, the rest is for copying the head of each log.
  Duration repair_delay = 1s;
  /// A merger that has been silent for this long is declared lost; any other node is removed.
  Duration lost_timeout = 10min;
};

}  // namespace tracksplit
