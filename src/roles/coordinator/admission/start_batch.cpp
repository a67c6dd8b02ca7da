#include "roles/coordinator/admission/start_batch.h"

#include "adapters/directory/control_link.h"
#include "roles/coordinator/placement/placement.h"

namespace tracksplit {
namespace {

/// A start takes two turns: one for its request, and one for its admission.
constexpr size_t nodes_per_turn = 8;
/// Up to this size, a cluster decides each start from the latest state of all nodes.
constexpr size_t max_unbatched_node_count = 64;

/// Such a merger takes no replica, but it is too early to refuse a channel because of it.
NodeId find_briefly_overloaded_merger(const ClusterState& state) {
  for (const auto& [id, node] : state.get_view().get_nodes()) {
    const NodeStatus& status = state.get_status(id);
    if (status.ineligibility_reason != nullptr && status.signal.is_severely_overloaded() &&
        !state.is_overloaded(id))
      return id;
  }
  return NodeId::none;
}

size_t count_further_turns(const ClusterState& state) {
  const size_t node_count = state.get_view().get_nodes().size();
  return node_count <= max_unbatched_node_count ? 0 : node_count / nodes_per_turn;
}

}  // namespace

StartBatch::StartBatch(ClusterState& state)
    : state_(state),
      node_change_count_(state.get_node_change_count()),
      remaining_turn_count_(count_further_turns(state)) {}

StartBatch::~StartBatch() { count_processor_starts(); }

void StartBatch::count_processor_starts() {
  if (start_count_ == 0) return;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (is_processor(node.role)) state_.get_status(id).signal.count_start(start_count_);
  }
  start_count_ = 0;
}

bool StartBatch::take_turn() {
  if (remaining_turn_count_ == 0 || node_change_count_ != state_.get_node_change_count()) return false;
  --remaining_turn_count_;
  return true;
}

const PerSource<PoolSummary>& StartBatch::get_pools() {
  if (!pools_) pools_.emplace(summarize_pools(state_));
  return *pools_;
}

ChannelConfig StartBatch::choose_usual_lanes(const ChannelConfig& config) {
  auto choice =
      std::ranges::find_if(usual_lanes_, [&](const LaneChoice& item) { return item.is_for(config); });
  if (choice == usual_lanes_.end()) {
    choice = usual_lanes_.insert(choice, {config.tracks, config.request.rates.video,
                                          choose_lanes(config, get_video_capacity(), {}).tracks});
  }
  ChannelConfig result = config;
  result.tracks = choice->tracks;
  return result;
}

std::vector<TrackConfig> StartBatch::choose_fitting_tracks(const ChannelConfig& config) {
  auto choice =
      std::ranges::find_if(fitting_lanes_, [&](const LaneChoice& item) { return item.is_for(config); });
  if (choice == fitting_lanes_.end()) {
    choice = fitting_lanes_.insert(choice, {config.tracks, config.request.rates.video});
  } else {
    ChannelConfig candidate = config;
    candidate.tracks = choice->tracks;
    if (!check_processor_capacity(candidate)) return choice->tracks;
  }
  return choice->tracks =
             choose_lanes(config, get_video_capacity(), state_.get_pool_usage(Source::video)).tracks;
}

std::optional<Error> StartBatch::check_processor_capacity(const ChannelConfig& config) {
  return tracksplit::check_processor_capacity(state_, get_pools(), config, {});
}

std::variant<std::vector<NodeId>, Error> StartBatch::choose_replicas(const ReplicaDemand& demand,
                                                                     NodeId ingest) {
  if (!shortlist_ && remaining_turn_count_ != 0) shortlist_.emplace(state_);
  if (shortlist_) {
    if (auto replicas = shortlist_->choose_replicas(demand, ingest)) return *std::move(replicas);
  }
  return tracksplit::choose_replicas(state_, demand, ingest);
}

NodeId StartBatch::find_unmeasured_node(const ChannelConfig& config, NodeId ingest) {
  if (check_ingest_capacity(state_, ingest)) return NodeId::none;
  const auto must_wait = [this](NodeId id) {
    const NodeEntry* node = state_.get_view().find_node(id);
    return node != nullptr && state_.get_status(id).is_connected && state_.count_allowed_starts(*node) == 0;
  };
  if (must_wait(ingest)) return ingest;
  if (check_processor_capacity(config)) return NodeId::none;
  const auto placement = choose_replicas(compute_replica_demand(config), ingest);
  const auto* replicas = std::get_if<std::vector<NodeId>>(&placement);
  if (replicas == nullptr) return find_briefly_overloaded_merger(state_);
  if (const NodeId busy_merger = state_.network.find_awaited_merger(); state_.is_available(busy_merger))
    return busy_merger;
  const auto merger = std::ranges::find_if(*replicas, must_wait);
  return merger != replicas->end() ? *merger : find_unmeasured_processor();
}

// Leaders choose the processors, so a pool waits only if most of its nodes do.
NodeId StartBatch::find_unmeasured_processor() {
  if (!windows_) {
    windows_.emplace();
    for (const Source pool : all_sources) {
      std::vector<std::pair<int64_t, NodeId>> counts;
      for (const NodeEntry* node : list_processors(state_, pool, NodeState::up))
        counts.emplace_back(state_.count_allowed_starts(*node), node->id);
      if (counts.empty()) continue;
      const auto median = counts.begin() + std::ssize(counts) / 2;
      std::ranges::nth_element(counts, median);
      (*windows_)[pool] = {median->first, std::ranges::min(counts).second};
    }
  }
  for (const Source pool : all_sources) {
    if ((*windows_)[pool].start_count <= start_count_) return (*windows_)[pool].limiting_node;
  }
  return NodeId::none;
}

void StartBatch::record_start(const ChannelEntry& channel, NodeId ingest) {
  ++start_count_;
  state_.count_start(ingest);
  if (remaining_turn_count_ == 0) count_processor_starts();
  if (!shortlist_) return;
  for (const NodeId merger : channel.replicas) shortlist_->update_merger(merger);
}

}  // namespace tracksplit
