#include "roles/edge/viewer_admission.h"

#include <fmt/format.h>

#include "base/core/load_level.h"

namespace tracksplit {
namespace {

/// The redirects that a client follows: to the root, and then to a leaf of a tree of 585 edges.
constexpr uint8_t max_redirect_count = 4;
/// Edges that are full at the admission limit reach exactly 1 with the viewers of a failed one, and the
/// prediction is off by a few percent.
constexpr double max_resuming_load = 1.1;
constexpr Duration max_loop_lag = 150ms;
constexpr Duration min_retry_delay = 500ms;
/// Clients add up to a half, and capacity that becomes free is to be in use again within 5 s.
constexpr Duration max_retry_delay = 3s;
/// Refused viewers return this far apart on each core, so their TLS handshakes take about a tenth of it.
constexpr Duration retry_spacing = 4ms;
/// All edges together send about this many viewers per window to a channel's first edge.
constexpr size_t max_gathered_count = 400;
/// The same for each avoided edge, which also sends away the viewers that it has.
constexpr size_t max_substituted_count = max_gathered_count / 8;
/// Of spread_mbit_s, for each channel of an edge whose other channels send the larger share. The smaller one
/// is for many edges, where those that got the most large parts would be far above the mean.
constexpr double min_spread_share = 0.1;
constexpr double max_spread_share = 0.3;
constexpr Duration gathering_window = 1s;
/// Above every bundle index, and low enough that no range from a cursor overflows.
constexpr BundleIndex max_cursor_index = BundleIndex{1} << 48U;

}  // namespace

ViewerAdmission::ViewerAdmission(Runtime& runtime, const FeedPool& feeds, EdgeTopology& topology,
                                 EdgeLoad& load, const EdgeOptions& options)
    : runtime_(runtime),
      feeds_(feeds),
      topology_(topology),
      load_(load),
      options_(options),
      gathering_window_end_(runtime.now()),
      last_retry_time_(runtime.now()) {}

std::optional<Error> ViewerAdmission::admit_viewer(const WatchRequest& request, ChannelId channel,
                                                   ViewerProtocol protocol, bool is_internal) {
  if (request.cursor && request.cursor->next_bundle >= max_cursor_index) {
    return Error{.code = ErrorCode::invalid_request,
                 .message = fmt::format("the cursor's next_bundle={} is not below {}",
                                        request.cursor->next_bundle, max_cursor_index)};
  }
  if (is_draining_) return make_redirect(protocol, "this edge is draining");
  // The packager serves HLS viewers that are already watching, and max_hls_stream_count bounds it.
  const std::optional<std::string> limit = is_internal ? std::nullopt : find_exceeded_limit(request, channel);
  if (const NodeEntry* edge = find_steering_target(request, channel, limit.has_value())) {
    const std::string& address = get_viewer_address(*edge, protocol);
    if (!address.empty())
      return Error{
          .code = ErrorCode::unavailable, .message = "another edge serves this channel", .redirect = address};
  }
  if (limit) return refuse_for_capacity(request, protocol, *limit);
  load_.add_viewer(request.channel, channel, request.cursor.has_value());
  return std::nullopt;
}

std::optional<std::string> ViewerAdmission::find_exceeded_limit(const WatchRequest& request,
                                                                ChannelId channel) {
  if (load_.get_viewer_count() >= options_.max_viewer_count)
    return fmt::format("max_viewer_count={}", options_.max_viewer_count);
  // A viewer with a cursor has lost its edge, and may use the reserve.
  const bool is_resuming = request.cursor.has_value();
  const double max_load =
      is_resuming ? max_resuming_load : EdgeCapacity::get_admission_limit(topology_.count_edges());
  if (const double load = load_.predict_load(channel); load > max_load)
    return fmt::format("processor time: load={:.2f} exceeds max_load={:.2f}", load, max_load);
  if (load_.is_catching_up()) return "processor time: its viewers are catching up";
  if (load_.get_loop_lag() > (is_resuming ? 2 : 1) * max_loop_lag || (!is_resuming && load_.is_saturated()))
    return fmt::format("processor time: loop_lag_ms={}", load_.get_loop_lag() / 1ms);
  return std::nullopt;
}

Error ViewerAdmission::make_redirect(ViewerProtocol protocol, std::string reason) {
  Error error{.code = ErrorCode::unavailable, .message = std::move(reason)};
  if (protocol == ViewerProtocol::browser) {
    for (std::string& address : topology_.choose_http_addresses(1)) error.redirect = std::move(address);
  } else if (const NodeEntry* edge = topology_.choose_other_edge()) {
    error.redirect = edge->client_address;
  }
  return error;
}

Error ViewerAdmission::make_failover_redirect(ViewerProtocol protocol, std::string reason,
                                              const std::string& channel_name) {
  // Most other edges have viewers only if the audience is large.
  const size_t max_count =
      topology_.find_ranked_edge(channel_name, 1) == nullptr ? max_gathered_count : get_gathering_share();
  const NodeEntry* edge = load_.get_audience(channel_name).viewer_count <= max_count
                              ? topology_.find_failover_edge(channel_name)
                              : nullptr;
  if (edge == nullptr || get_viewer_address(*edge, protocol).empty())
    return make_redirect(protocol, std::move(reason));
  return {.code = ErrorCode::unavailable,
          .message = std::move(reason),
          .redirect = get_viewer_address(*edge, protocol)};
}

const NodeEntry* ViewerAdmission::find_substitute(const std::string& channel_name) {
  const NodeEntry* edge = topology_.find_substitute(channel_name);
  return edge == nullptr || count_gathered_viewer(channel_name) <= max_substituted_count
             ? edge
             : topology_.choose_other_edge();
}

size_t ViewerAdmission::get_gathering_share() {
  return 1 + max_gathered_count / (topology_.count_edges() + 1);
}

const NodeEntry* ViewerAdmission::find_steering_target(const WatchRequest& request, ChannelId channel,
                                                       bool is_full) {
  // A viewer whose edge has failed is served at once, and moves later.
  if (request.redirect_count == 0) {
    if (const NodeEntry* edge = find_substitute(request.channel)) return edge;
  }
  if (!topology_.has_trees() || (!is_first_request(request) && request.redirect_count >= max_redirect_count))
    return nullptr;
  // Only a first request is redirected to the root. A later one has come from the root, or cannot reach it.
  if (is_first_request(request) && feeds_.find_live_feed(channel) == nullptr) {
    // The directory lists a failed root for seconds. Its viewers gather on the next edge, so that the leader
    // gains one subscriber instead of one per edge that they try.
    const size_t rank = request.redirect_count == redirect_counts::after_failure ? 1 : 0;
    const NodeEntry* edge = topology_.find_ranked_edge(request.channel, rank);
    if (edge != nullptr && count_gathered_viewer(request.channel) <= get_gathering_share()) return edge;
  }
  const Audience audience = load_.get_audience(request.channel);
  const double mbit_s = static_cast<double>(audience.viewer_count) * audience.rate.bytes_per_second * 8 / 1e6;
  // Several large channels may have the same entry edge.
  const bool is_shared = load_.get_total_mbit_s() - mbit_s > options_.spread_mbit_s * max_spread_share;
  const double share =
      std::clamp(2 / static_cast<double>(topology_.count_edges()), min_spread_share, max_spread_share);
  if (audience.viewer_count >= options_.spread_viewer_count || is_full ||
      is_loop_busy(runtime_.get_utilization()))
    return topology_.choose_child(request.channel);
  if (is_first_request(request) || mbit_s < options_.spread_mbit_s * (is_shared ? share : 1)) return nullptr;
  // The descendant keeps room for the viewers that come to it directly.
  const size_t group_size = std::max(audience.viewer_count * 4 / 5, min_overflow_group_size);
  return topology_.find_descendant(request.channel, load_.count_overflow(request.channel) / group_size);
}

// Otherwise a flash crowd would pass through one edge, and be limited by that edge's TLS handshakes.
size_t ViewerAdmission::count_gathered_viewer(const std::string& channel_name) {
  if (runtime_.now() >= gathering_window_end_) {
    gathered_counts_.clear();
    gathering_window_end_ = runtime_.now() + gathering_window;
  }
  return ++gathered_counts_[channel_name];
}

Error ViewerAdmission::refuse_for_capacity(const WatchRequest& request, ViewerProtocol protocol,
                                           std::string reason) {
  Error error = make_redirect(protocol, "this edge has reached its limit of " + std::move(reason));
  error.code = ErrorCode::capacity_exhausted;
  // A viewer is redirected for capacity only once, because more redirects would add load to full edges.
  if (error.redirect.empty() || !is_first_request(request)) {
    error.redirect.clear();
    const Instant now = runtime_.now();
    last_retry_time_ =
        std::clamp(last_retry_time_ + std::chrono::ceil<Duration>(retry_spacing / options_.core_count),
                   now + min_retry_delay, now + max_retry_delay);
    error.retry_after = last_retry_time_ - now;
  }
  return error;
}

}  // namespace tracksplit
