#include "coordinator/quorum_loss.h"

#include "coordinator/admission.h"

namespace tracksplit {

std::optional<Error> check_quorum_loss(const ClusterState& state, const LostIncarnation& lost,
                                       bool may_judge_links) {
  const auto may_be_running = [&](NodeId merger) {
    if (state.get_node_state(merger) == NodeState::lost) return false;
    const NodeStatus& status = state.get_status(merger);
    if (status.is_connected) return !status.is_suspected;
    return !may_judge_links && state.get_node_state(merger) != NodeState::down;
  };
  if (std::ranges::any_of(lost.unreachable_mergers, may_be_running))
    return make_unavailable_error("a merger that the ingest cannot reach may be running");

  const auto may_commit = [&](NodeId merger) {
    return may_be_running(merger) && state.get_status(merger).unfit_reason == nullptr;
  };
  const ChannelEntry* channel = state.get_view().find_channel(lost.id);
  if (lost.has_leader &&
      (channel == nullptr ||
       std::cmp_greater(std::ranges::count_if(channel->replicas, may_commit), replication_factor / 2)))
    return make_unavailable_error("a majority of the channel's mergers is fit");
  return std::nullopt;
}

}  // namespace tracksplit
