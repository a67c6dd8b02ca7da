#include "roles/coordinator/channels/last_copy_selector.h"

#include <fmt/format.h>

#include "adapters/directory/orphans.h"

namespace tracksplit {
namespace {

/// A replica that has stopped reporting may have a leader again.
constexpr Duration report_lifetime = 3 * orphan_report_interval;

bool has_pending_output(const ChannelEntry& channel) {
  return channel.state == ChannelState::live || channel.state == ChannelState::stopping;
}

/// Whether the best of the remaining `holders` lacks entries that only a lost merger had.
bool is_incomplete_copy(const OrphanReport& report, const ChannelEntry& channel,
                        const std::vector<NodeId>& holders) {
  if (channel.state == ChannelState::live) return false;
  return report.last_index == LogIndex{} || (!contains_node(holders, channel.last_copy) &&
                                             std::pair(report.last_term, report.last_index) <
                                                 std::pair(channel.final_term, channel.final_index));
}

}  // namespace

void LastCopySelector::handle_report(NodeId merger, const ChannelReport& report) {
  copies_[{report.channel, merger}] = {*report.orphan, report.settled_placement_version, state_.now()};
  check_channel(*state_.get_view().find_channel(report.channel));
}

const OrphanReport* LastCopySelector::find_report(const ChannelEntry& channel, NodeId merger) const {
  const auto found = copies_.find({channel.id, merger});
  // A merger that has restarted since its report may have been rolled back, and `has_quorum` holds only for
  // the placement that it knew.
  const bool is_valid = found != copies_.end() &&
                        found->second.report_time > state_.get_status(merger).disconnect_time &&
                        found->second.placement_version == channel.placement_version;
  return is_valid ? &found->second.report : nullptr;
}

void LastCopySelector::check_channel(const ChannelEntry& channel) {
  const auto& nodes = state_.get_view().get_nodes();
  if (channel.state == ChannelState::starting) return;
  const std::vector<NodeId> holders = list_remaining_holders(channel, nodes);
  if (holders.empty() && has_pending_output(channel)) {
    state_.record_event(fmt::format("channel {:?} incarnation={} has ended: all of its mergers are lost",
                                    channel.name, to_integer(channel.id)));
    return state_.interrupt_channel(channel.id, ChannelState::ended);
  }

  NodeId last_copy = NodeId::none;
  const OrphanReport* best_report = nullptr;
  bool has_all_reports = true;
  for (const NodeId merger : holders) {
    const OrphanReport* report = find_report(channel, merger);
    if (report != nullptr && (best_report == nullptr || *report > *best_report ||
                              (*report == *best_report && merger == channel.last_copy)))
      std::tie(last_copy, best_report) = std::pair(merger, report);
    if (report != nullptr) continue;
    has_all_reports = false;
    // A connected merger that sends no report has a leader.
    if (!state_.get_status(merger).is_connected) continue;
    last_copy = NodeId::none;
    break;
  }
  // A less current copy must not end the output while a more current one may return.
  if (channel.has_lost_majority && !has_all_reports) return;
  if (has_all_reports && best_report != nullptr && has_lost_holder(channel, nodes) &&
      is_incomplete_copy(*best_report, channel, holders))
    return remove_holders(channel, holders);
  // Only a replica itself knows that it cannot vote, so every holder of the most current log is asked.
  const auto reports_no_quorum = [&](NodeId merger) {
    return *find_report(channel, merger) ==
           OrphanReport{best_report->last_term, best_report->last_index, /*has_quorum=*/false};
  };
  const bool loses_majority = !channel.has_lost_majority && has_all_reports &&
                              std::ranges::any_of(holders, reports_no_quorum) &&
                              has_lost_holder(channel, nodes);
  // A live log with several holders is probably in an election, which a last copy would only prolong for
  // edges.
  if (channel.state == ChannelState::live && holders.size() > 1 && !loses_majority) last_copy = NodeId::none;
  const bool has_new_end = (channel.has_lost_majority || loses_majority) && best_report != nullptr &&
                           std::pair(best_report->last_term, best_report->last_index) !=
                               std::pair(channel.final_term, channel.final_index);
  if (last_copy == channel.last_copy && !loses_majority && !has_new_end) return;

  ChannelEntry updated = channel;
  updated.last_copy = last_copy;
  updated.has_lost_majority |= loses_majority;
  if (has_new_end) {
    updated.final_term = best_report->last_term;
    updated.final_index = best_report->last_index;
  }
  state_.put_channel(std::move(updated));
  if (!loses_majority) return;
  state_.record_event(
      fmt::format("channel {:?} incarnation={} has lost a majority of its mergers; {:?} serves its last copy",
                  channel.name, to_integer(channel.id), state_.get_view().find_node(last_copy)->name));
  if (has_pending_output(channel)) state_.interrupt_channel(channel.id, ChannelState::stopping);
}

void LastCopySelector::remove_holders(ChannelEntry channel, const std::vector<NodeId>& holders) {
  std::vector<NodeId> lost_mergers = channel.replicas;
  std::ranges::copy(channel.retiring, std::back_inserter(lost_mergers));
  std::erase_if(lost_mergers, [&](NodeId merger) { return contains_node(holders, merger); });
  const ChannelId id = channel.id;
  channel.last_copy = NodeId::none;
  state_.put_channel(std::move(channel));
  state_.set_placement(id, {lost_mergers.front()}, {});
}

void LastCopySelector::expire_reports() {
  std::erase_if(
      copies_, [this](const auto& item) { return state_.now() - item.second.report_time > report_lifetime; });
}

}  // namespace tracksplit
