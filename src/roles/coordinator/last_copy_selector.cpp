#include "roles/coordinator/last_copy_selector.h"

#include <fmt/format.h>

#include "adapters/directory/orphans.h"

namespace tracksplit {
namespace {

/// A replica that has stopped reporting may have a leader again.
constexpr Duration report_lifetime = 3 * orphan_report_interval;

bool has_pending_output(const ChannelEntry& channel) {
  return channel.state == ChannelState::live || channel.state == ChannelState::stopping;
}

}  // namespace

void LastCopySelector::handle_report(NodeId merger, const ChannelReport& report) {
  const ChannelEntry& channel = *state_.get_view().find_channel(report.channel);
  auto orphans = find_orphans(channel, state_.get_view().get_nodes());
  if (channel.state == ChannelState::starting || !orphans || orphans->empty()) return;
  // `has_quorum` holds only for the placement that the reporter knew.
  if (report.settled_placement_version != channel.placement_version) return;
  // A last copy that has stayed connected may be leading, although its earlier report has not expired.
  if (channel.replicas.size() == 1 && state_.get_status(channel.replicas.front()).disconnect_time <
                                          state_.get_status(channel.id).placement_time)
    return;
  copies_[{channel.id, merger}] = {*report.orphan, state_.now()};
  // A merger that has restarted since its report may have been rolled back.
  const auto has_reported = [&](NodeId node) {
    const auto found = copies_.find({channel.id, node});
    return found != copies_.end() && found->second.report_time > state_.get_status(node).disconnect_time;
  };
  if (!std::ranges::all_of(*orphans, has_reported)) return;

  const NodeId holder = std::ranges::max(*orphans, {}, [&](NodeId node) {
    return copies_.at({channel.id, node}).report;
  });
  // A lost merger that never became a voter does not count.
  if (channel.replicas.size() > 1 && copies_.at({channel.id, holder}).report.has_quorum) return;
  state_.record_event(
      fmt::format("channel {:?} incarnation={} has lost a majority of its mergers; {:?} finishes its output",
                  channel.name, to_integer(channel.id), state_.get_view().find_node(holder)->name));
  // The others may hold history that a new member has not fetched yet.
  std::erase(*orphans, holder);
  state_.set_placement(channel.id, {holder}, *orphans);
  if (has_pending_output(channel)) state_.interrupt_channel(channel.id, ChannelState::stopping);
}

void LastCopySelector::check_channel(const ChannelEntry& channel) {
  if (!has_pending_output(channel) || state_.get_node_state(channel.replicas.front()) != NodeState::lost)
    return;
  const auto orphans = find_orphans(channel, state_.get_view().get_nodes());
  if (!orphans || !orphans->empty()) return;
  state_.record_event(fmt::format("channel {:?} incarnation={} has ended: all of its mergers are lost",
                                  channel.name, to_integer(channel.id)));
  state_.interrupt_channel(channel.id, ChannelState::ended);
}

void LastCopySelector::expire_reports() {
  std::erase_if(
      copies_, [this](const auto& item) { return state_.now() - item.second.report_time > report_lifetime; });
}

}  // namespace tracksplit
