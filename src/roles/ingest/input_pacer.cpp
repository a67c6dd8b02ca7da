#include "roles/ingest/input_pacer.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// The delay of a merger that leads this few channels is mostly the fixed cost of its iterations, which a
/// smaller window cannot lower.
constexpr size_t small_channel_count = 8;
constexpr size_t min_unit_count_per_leader = 128;

}  // namespace

bool InputPacer::set_lag(NodeId merger, const MergerLag& message) {
  const bool is_changed = std::exchange(lags_[merger], message) != message;
  if (message == MergerLag{}) lags_.erase(merger);
  return is_changed;
}

void InputPacer::update_channels() {
  led_channel_counts_.clear();
  timeline_starts_.clear();
  // Equal shares keep every channel on time for longest, and a coordinator ends the newest before one is
  // late.
  const bool has_priorities = !directory_.is_coordinator_reachable();
  for (const auto& [id, channel] : directory_.get_channels()) {
    if (channel.state != ChannelState::live) continue;
    ++led_channel_counts_[channel.replicas.front()];
    if (has_priorities) timeline_starts_.push_back(channel.timeline_start);
  }
  std::ranges::sort(timeline_starts_);
}

std::optional<SendWindow::Options> InputPacer::find_window_options(ChannelId channel,
                                                                   const Link& leader_link) const {
  const ChannelEntry* entry = lags_.empty() ? nullptr : directory_.find_channel(channel);
  if (entry == nullptr) return std::nullopt;
  const auto leader = lags_.find(leader_link.get_peer());
  const size_t timely_count = std::ranges::count_if(entry->replicas, [this](NodeId merger) {
    const NodeEntry* node = directory_.find_node(merger);
    return !lags_.contains(merger) && node != nullptr && node->state < NodeState::down;
  });
  const bool has_lagging_quorum =
      timely_count <= entry->replicas.size() / 2 &&
      std::ranges::any_of(entry->replicas, [this](NodeId merger) { return lags_.contains(merger); });
  if (!has_lagging_quorum && (leader == lags_.end() || !leader->second.is_lagging)) return std::nullopt;

  // A commit takes a round trip to the leader and one to a follower.
  SendWindow::Options options{.target_delay = max_commit_queue_time + 2 * leader_link.get_round_trip_time()};
  const auto led_count = led_channel_counts_.find(leader_link.get_peer());
  if (!timeline_starts_.empty()) {
    // A stream yields to those with a longer target, on every ingest and wherever they share a queue.
    const auto newer_count =
        timeline_starts_.end() - std::ranges::upper_bound(timeline_starts_, entry->timeline_start);
    options.target_delay =
        options.target_delay / 4 + 3 * options.target_delay * newer_count / std::ssize(timeline_starts_);
  } else if (led_count != led_channel_counts_.end() && led_count->second <= small_channel_count) {
    options.min_unit_count = min_unit_count_per_leader / led_count->second;
  }
  return options;
}

}  // namespace tracksplit
