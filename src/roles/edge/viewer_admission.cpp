#include "roles/edge/viewer_admission.h"

#include <fmt/format.h>

#include "base/core/load_level.h"
#include "protocol/peer/live_salvage.h"

namespace tracksplit {
namespace {

/// The redirects that a client follows: to the root, and then to a leaf of a tree of 585 edges.
constexpr uint8_t max_redirect_count = 4;
constexpr Duration lag_measurement_interval = 50ms;
/// Utilization does not show overload: a saturated edge sends several bundles per write and keeps up.
constexpr Duration max_loop_lag = 150ms;
constexpr Duration min_retry_delay = 500ms;
/// Above every bundle and salvage index, and low enough that no range from a cursor overflows.
constexpr BundleIndex max_cursor_index = 2 * first_salvage_bundle;

bool is_valid_cursor_index(BundleIndex index) {
  const bool is_in_salvage_tail =
      index >= SalvageTailId::first_bundle && index <= 2 * SalvageTailId::first_bundle;
  return index <= max_cursor_index || is_in_salvage_tail;
}

}  // namespace

ViewerAdmission::ViewerAdmission(Runtime& runtime, const FeedPool& feeds, EdgeTopology& topology,
                                 const EdgeOptions& options)
    : runtime_(runtime),
      feeds_(feeds),
      topology_(topology),
      options_(options),
      last_measurement_time_(runtime.now()),
      measurement_timer_(runtime, lag_measurement_interval, [this] { measure_loop_lag(); }) {}

std::optional<Error> ViewerAdmission::admit_viewer(const WatchRequest& request, ChannelId channel,
                                                   ViewerProtocol protocol) {
  if (request.cursor && !is_valid_cursor_index(request.cursor->next_bundle)) {
    return Error{.code = ErrorCode::invalid_request,
                 .message = fmt::format("the cursor's next_bundle={} exceeds {}", request.cursor->next_bundle,
                                        max_cursor_index)};
  }
  if (is_draining_) return make_redirect(protocol, "this edge is draining");
  if (const NodeEntry* edge = find_steering_target(request, channel)) {
    const std::string& address = get_viewer_address(*edge, protocol);
    if (!address.empty())
      return Error{
          .code = ErrorCode::unavailable, .message = "another edge serves this channel", .redirect = address};
  }
  if (viewer_count_ >= options_.max_viewer_count) {
    return refuse_for_capacity(request, protocol,
                               fmt::format("max_viewer_count={}", options_.max_viewer_count));
  }
  // Viewers that resume were admitted before, so they may use the headroom.
  if (!request.cursor && loop_lag_ > max_loop_lag) {
    return refuse_for_capacity(request, protocol,
                               fmt::format("processor time: loop_lag_ms={}", loop_lag_ / 1ms));
  }
  ++viewer_count_;
  ++viewer_counts_by_channel_[request.channel];
  return std::nullopt;
}

void ViewerAdmission::release_viewer(const std::string& channel_name) {
  TRACKSPLIT_CHECK(viewer_count_ > 0 && viewer_counts_by_channel_.contains(channel_name));
  --viewer_count_;
  if (--viewer_counts_by_channel_.at(channel_name) == 0) viewer_counts_by_channel_.erase(channel_name);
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

const NodeEntry* ViewerAdmission::find_steering_target(const WatchRequest& request, ChannelId channel) {
  // A viewer whose edge has failed is served at once, and moves later.
  if (request.redirect_count == 0) {
    if (const NodeEntry* edge = topology_.find_substitute(request.channel)) return edge;
  }
  if (!topology_.has_trees() || (!is_first_request(request) && request.redirect_count >= max_redirect_count))
    return nullptr;
  // Only a first request is redirected to the root. A later one has come from the root, or cannot reach it.
  if (is_first_request(request) && feeds_.find_live_feed(channel) == nullptr) {
    // The directory lists a failed root for seconds. Its viewers gather on the next edge, so that the leader
    // gains one subscriber instead of one per edge that they try.
    const size_t rank = request.redirect_count == redirect_counts::after_failure ? 1 : 0;
    if (const NodeEntry* edge = topology_.find_ranked_edge(request.channel, rank)) return edge;
  }
  const auto found = viewer_counts_by_channel_.find(request.channel);
  const bool has_large_audience =
      found != viewer_counts_by_channel_.end() && found->second >= options_.spread_viewer_count;
  const bool is_busy = is_loop_busy(runtime_.get_utilization()) || viewer_count_ >= options_.max_viewer_count;
  return has_large_audience || is_busy ? topology_.choose_child(request.channel) : nullptr;
}

Error ViewerAdmission::refuse_for_capacity(const WatchRequest& request, ViewerProtocol protocol,
                                           std::string reason) {
  Error error = make_redirect(protocol, "this edge has reached its limit of " + std::move(reason));
  error.code = ErrorCode::capacity_exhausted;
  // A viewer is redirected for capacity only once, because more redirects would add load to full edges.
  if (error.redirect.empty() || !is_first_request(request)) {
    error.redirect.clear();
    // The random part keeps refused viewers from returning together.
    error.retry_after =
        min_retry_delay + Duration(runtime_.generate_random() % (3 * min_retry_delay).count());
  }
  return error;
}

void ViewerAdmission::measure_loop_lag() {
  const Duration elapsed = runtime_.now() - std::exchange(last_measurement_time_, runtime_.now());
  // The bound keeps a single pause from counting as overload.
  const Duration lag = std::min(elapsed - lag_measurement_interval, 3 * max_loop_lag);
  loop_lag_ += (lag - loop_lag_) / 8;
}

}  // namespace tracksplit
