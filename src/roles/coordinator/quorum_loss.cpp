#include "roles/coordinator/quorum_loss.h"

#include "roles/coordinator/admission.h"

namespace tracksplit {

std::optional<Error> check_quorum_loss(const ClusterState& state, const LostIncarnation& lost,
                                       bool is_link_state_known) {
  const auto may_be_running = [&](NodeId merger) {
    if (state.get_node_state(merger) == NodeState::lost) return false;
    const NodeStatus& status = state.get_status(merger);
    if (status.is_connected) return !status.is_suspected;
    return !is_link_state_known && state.get_node_state(merger) != NodeState::down;
  };
  if (std::ranges::any_of(lost.unreachable_mergers, may_be_running))
    return make_unavailable_error("a merger that the ingest cannot reach may be running");

  if (!lost.is_only_stalled) return std::nullopt;
  const auto is_failing = [&](NodeId merger) {
    return !may_be_running(merger) || state.get_status(merger).ineligibility_reason != nullptr;
  };
  // A retiring merger votes until the log commits its replacement.
  const ChannelEntry* channel = state.get_view().find_channel(lost.id);
  const size_t failing_count = channel == nullptr ? 0
                                                  : std::ranges::count_if(channel->replicas, is_failing) +
                                                        std::ranges::count_if(channel->retiring, is_failing);
  if (channel == nullptr || failing_count < (channel->has_two_voters ? 1U : 2U) ||
      channel->state != ChannelState::live)
    return make_unavailable_error("the channel is not live, or a majority of its mergers is fit");
  return std::nullopt;
}

}  // namespace tracksplit
