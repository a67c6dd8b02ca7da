#pragma once

#include "adapters/directory/service.h"
#include "adapters/links/link_pool.h"
#include "base/core/load_level.h"
#include "roles/ingest/publisher_access.h"

namespace tracksplit {

/// What the gateway knows of the RTMP or SRT encoder of a channel. Either text may be empty.
struct EncoderStatus {
  std::string address;
  std::string problem;
  bool is_disconnected = false;
};

struct IngestOptions {
  NodeOptions node;
  /// "host:port" for publishers; port 0 picks a free one.
  std::string client_listen_address = "127.0.0.1:0";
  /// The advertised "host:port" at which the gateway accepts WHIP, or empty.
  std::string whip_address;
  /// Further connections are refused with `unavailable`.
  uint32_t max_connection_count = 4096;
  /// From this loop utilization on, a publisher gets one acknowledgement per 40 ms instead of one per commit.
  /// That saves most of the sends, but only a busy ingest should trade acknowledgement latency for it
  /// (journal/ingest-cost.md). The viewers' delay does not change.
  double ack_batching_utilization = busy_utilization;
  LinkOptions links;
  /// Applies if `node` checks tokens.
  PublishPolicy publish_policy;
  /// Null without a gateway.
  std::function<EncoderStatus(const std::string& channel)> describe_encoder;
};

}  // namespace tracksplit
