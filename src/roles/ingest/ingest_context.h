#pragma once

#include <map>
#include <set>

#include "adapters/directory/leader_tracker.h"
#include "adapters/directory/zone_layout.h"
#include "adapters/links/node_clocks.h"
#include "roles/ingest/ingest_options.h"
#include "roles/ingest/overload_control.h"
#include "roles/ingest/rate_enforcer.h"
#include "roles/ingest/refusal_counter.h"
#include "roles/ingest/session_histories.h"

namespace tracksplit {

/// Checked at each tick.
inline constexpr Duration publisher_heartbeat_interval = max_ingest_silence * 2 / 3;

/// How long a draining ingest serves a publisher that it has sent SwitchServer.
constexpr Duration get_switch_timeout(const Timing& timing) { return timing.get_handshake_timeout(); }

/// Never reused within a process.
enum class ConnectionId : uint64_t {};

struct IngestCounters {
  uint64_t connection_count = 0;
  uint64_t unit_count = 0;
  uint64_t payload_byte_count = 0;
  uint64_t duplicate_unit_count = 0;
  uint64_t stream_open_count = 0;
  uint64_t error_count = 0;
  uint64_t switch_advice_count = 0;
  uint64_t redirect_count = 0;
  uint64_t replay_count = 0;
  uint64_t suspension_count = 0;
};

/// What the publisher connections of one ingest share.
struct IngestContext {
  Runtime& runtime;
  Directory& directory;
  LeaderTracker& leaders;
  OverloadControl& overload;
  const IngestOptions& options;
  IngestCounters counters;
  RefusalCounter refusals;
  NodeClocks clocks{runtime};
  TakeoverRequester::Environment takeover_environment{runtime, directory, leaders, options.links};
  SessionHistories histories{takeover_environment};
  std::set<std::pair<ChannelId, ConnectionId>> connections_by_channel;
  /// Of each live channel's latest closed connection, so that a reconnect does not restart the measurement.
  std::map<ChannelId, RateEnforcer> rates_by_channel;
  /// When should_refuse_resumption last returned true for each channel.
  std::map<ChannelId, Instant> refused_resumptions;

  /// An ingest that lacks CPU time refuses the first request to resume a channel. A publisher that only
  /// hedges then stays with its ingest and resends nothing. One that has lost its ingest asks again at once.
  bool should_refuse_resumption(ChannelId channel);
  /// Returns the client address of a random other ingest that is up, or an empty string.
  /// It is in `suspect_zone` only if all are.
  std::string choose_other_ingest(std::optional<std::string_view> suspect_zone = std::nullopt);
  /// For a publisher whose leader this ingest cannot reach. The whole zone may be cut off, so it prefers an
  /// ingest next to the channel's first replica in another zone.
  std::string choose_failover_ingest(ChannelId channel);
  const ZoneLayout& get_layout();
  /// Empty from a change of a node until the next use.
  std::optional<ZoneLayout> layout{};
};

}  // namespace tracksplit
