#pragma once

#include "adapters/directory/service.h"
#include "adapters/links/link_pool.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/activity_messages.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// Well below the shortest cache_duration, because held bundles wait in the cache.
inline constexpr Duration max_write_interval = 500ms;
/// Viewers are not told about adaptive coalescing, so it must stay well within their idle timeout.
inline constexpr Duration adaptive_write_interval_limit = 105ms;
/// Session timers expire on multiples of this, so that thousands of them share few wake-ups.
inline constexpr Duration viewer_timer_resolution = 10ms;
inline constexpr Duration viewer_heartbeat_interval = max_edge_silence - viewer_timer_resolution;
/// A viewer's connection is given no further bundle while this much is queued.
inline constexpr size_t max_viewer_queue_size = 256 * 1024;

struct CpuTimes {
  /// Of the event loop's thread.
  Duration loop{};
  Duration process{};
};

/// docs/internals/edge.md explains how these act together.
struct EdgeOptions {
  NodeOptions node;
  /// "host:port" for viewers; port 0 picks a free one.
  std::string client_listen_address = "127.0.0.1:0";
  /// The bound "host:port" at which browsers reach this edge, or empty.
  std::string http_address;
  /// Optional. Receives the rules at the start and after each change.
  std::function<void(AccessRules)> on_access_change;
  /// Optional. Receives the HTTP addresses of some other edges after each change of a node.
  std::function<void(std::vector<std::string>)> on_edges_change;
  /// Optional. Returns what the HTTP port has learned of its viewers since the previous call.
  std::function<std::vector<PlaybackActivity>()> take_playbacks;
  LinkOptions links;
  /// Optional; called on the event loop. Without it, only max_viewer_count and the loop's lag limit the
  /// viewers.
  std::function<CpuTimes()> read_cpu_times;
  /// The cores that can write to viewers.
  double core_count = 1;
  uint32_t max_viewer_count = 18'000;
  /// If nonzero, each viewer gets one write per interval instead of one per bundle. That multiplies the
  /// viewers per core, but adds up to this much delay, so it is off by default. Set it to 350 ms where
  /// processor time costs more than delay (journal/edge-send-path.md).
  Duration write_interval{};
  /// While the event loop is nearly saturated, the write interval grows up to this. Zero disables that.
  /// The default puts three frames at 30 frames/s in one write (journal/encrypted-fanout.md).
  Duration max_adaptive_write_interval = 70ms;
  /// For viewers' sockets. BBR costs a sixth more processor time per write than CUBIC.
  TransportOptions transport{.max_unsent_size = 128 * 1024, .congestion_control = "cubic"};
  /// For the HTTP port. At 1% loss and a round trip of 160 ms, CUBIC carries about 1 Mbit/s
  /// (journal/player.md).
  TransportOptions http_transport{.max_unsent_size = transport.max_unsent_size, .congestion_control = "bbr"};
  /// From this many viewers of a channel on, also through relays, its bundles take one hop less and the edge
  /// gets two more messages for each. Zero disables that (journal/early-release.md).
  uint32_t early_release_viewer_count = 20;
  /// How long bundles stay cached after their release, and so how far a viewer may fall behind.
  Duration cache_duration = 4s;
  /// The limit on concurrent subscriptions for cursors that are older than the cache.
  uint32_t max_replay_count = 256;
  /// Up to this many edges, each serves any channel and subscribes to the mergers itself. Zero leaves that to
  /// ZoneLayout::needs_steering.
  uint32_t max_direct_edge_count = 0;
  /// With more edges: the children per edge in a channel's relay tree.
  uint32_t relay_fanout = 8;
  /// With more edges: the viewers of one channel beyond which an edge passes new ones to its children.
  uint32_t spread_viewer_count = 2'000;
  /// The same for viewers that another edge has sent, by their total bitrate. Gathering more of them saves
  /// little, and would load one machine's network with a whole channel (journal/edge-relays.md).
  uint32_t spread_mbit_s = 250;
  /// The channels that the edge packages as HLS at one time, and its HTTP connections.
  uint32_t max_hls_stream_count = 256;
  uint32_t max_http_connection_count = 16'000;
  /// The recordings and pushes that the coordinator may lease to it.
  uint32_t max_export_count = 0;
  /// Otherwise it announces no client address, so that it gets neither viewers nor relay subscribers.
  bool serves_viewers = true;
  /// The time over which a draining edge sends its viewers elsewhere.
  Duration drain_duration = 2s;
};

}  // namespace tracksplit
