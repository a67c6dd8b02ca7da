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
  const bool is_report_confirmed = std::ranges::none_of(lost.unreachable_mergers, may_be_running);
  if (is_report_confirmed && !lost.is_only_stalled) return std::nullopt;

  size_t failing_count = 0;
  size_t restarted_count = 0;
  const ChannelEntry* channel = state.get_view().find_channel(lost.id);
  if (channel == nullptr || channel->state != ChannelState::live)
    return make_unavailable_error("the channel is not live");
  // A retiring merger votes until the log commits its replacement.
  for (const auto* mergers : {&channel->replicas, &channel->retiring}) {
    for (const NodeId merger : *mergers) {
      if (!may_be_running(merger) || state.get_status(merger).ineligibility_reason != nullptr) {
        ++failing_count;
      } else if (const Instant time = state.get_status(merger).disconnect_time;
                 time != Instant() && state.now() - time < 2 * state.get_policy().repair_delay) {
        ++restarted_count;
      }
    }
  }
  // A restarted merger does not vote while another is away, even if the ingest has not noticed its return.
  if (restarted_count > 0 && !std::ranges::all_of(lost.unreachable_mergers, may_be_running))
    return std::nullopt;
  if (!is_report_confirmed)
    return make_unavailable_error("a merger that the ingest cannot reach may be running");
  if (failing_count < (channel->has_two_voters ? 1U : 2U))
    return make_unavailable_error("a majority of the channel's mergers is fit");
  return std::nullopt;
}

}  // namespace tracksplit
