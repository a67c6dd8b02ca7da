#include "roles/coordinator/channels/last_copy_selector.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/directory/orphans.h"
#include "base/core/timing.h"

namespace tracksplit {
namespace {

/// A replica that has stopped reporting may have a leader again.
constexpr Duration report_lifetime = 3 * orphan_report_interval;
/// A merger is also cut off from a node that has failed, until the directory lists that node as down.
constexpr Duration cut_off_timeout = control_timing.silence_timeout + report_lifetime;

bool has_pending_output(const ChannelEntry& channel) {
  return channel.state == ChannelState::live || channel.state == ChannelState::stopping;
}

}  // namespace

void LastCopySelector::handle_report(NodeId merger, const ChannelReport& report) {
  Copy& copy = copies_[{report.channel, merger}];
  const Instant cut_off_time =
      state_.get_status(merger).load.is_cut_off ? std::min(copy.cut_off_time, state_.now()) : Instant::max();
  copy = {*report.orphan, report.settled_placement_version, state_.now(), cut_off_time};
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

bool LastCopySelector::is_cut_off(const ChannelEntry& channel, NodeId merger) const {
  const auto found = copies_.find({channel.id, merger});
  return found != copies_.end() && found->second.cut_off_time <= state_.now() - cut_off_timeout;
}

LastCopySelector::Survey LastCopySelector::survey_holders(const ChannelEntry& channel,
                                                          const std::vector<NodeId>& holders) const {
  Survey survey;
  // Viewers wait for the last copy, and a merger that has just restarted must first read its log from disk.
  // A spare does not know when the units arrived, so it would hold them for longer than the playout delay.
  // The last copy therefore precedes `has_quorum`, which the holders withdraw one by one.
  const auto get_rank = [&](NodeId merger, const OrphanReport& report) {
    return std::tuple(report.last_term, report.last_index, !is_cut_off(channel, merger),
                      merger == channel.last_copy, report.has_quorum,
                      state_.now() - state_.get_status(merger).disconnect_time);
  };
  for (const NodeId merger : holders) {
    if (const OrphanReport* report = find_report(channel, merger)) {
      if (survey.best_report == nullptr ||
          get_rank(merger, *report) > get_rank(survey.best_holder, *survey.best_report))
        std::tie(survey.best_holder, survey.best_report) = std::pair(merger, report);
      continue;
    }
    survey.has_all_reports = false;
    // A connected merger that sends no report has a leader. The live viewers of an interrupted incarnation
    // wait for its last copy, so they cannot wait until a silent merger is disconnected.
    const NodeStatus& status = state_.get_status(merger);
    const bool is_silent = status.report_time < state_.now() - report_lifetime;
    survey.has_leader |= status.is_connected && !(is_silent && channel.is_interrupted);
    survey.has_connected_nonreporter |= status.is_connected;
    survey.has_pending_report |= status.is_connected && state_.now() - status.connect_time < report_lifetime;
  }
  return survey;
}

NodeId LastCopySelector::choose_last_copy(const ChannelEntry& channel, const std::vector<NodeId>& holders,
                                          const Survey& survey) const {
  const OrphanReport* best = survey.best_report;
  if (channel.has_lost_majority && !survey.has_all_reports) {
    // A less current copy must not end the output while a more current one may return.
    const bool is_complete = best != nullptr && channel.final_index != LogIndex{} &&
                             !is_partial_copy(channel, best->last_term, best->last_index);
    const bool is_served = contains_node(holders, channel.last_copy) &&
                           state_.get_status(channel.last_copy).is_connected &&
                           !is_cut_off(channel, channel.last_copy);
    return is_complete && !is_served ? survey.best_holder : channel.last_copy;
  }
  // A new placement invalidates the reports, which must not interrupt the readers of the last copy.
  const bool awaits_reports = state_.now() - state_.get_status(channel.id).placement_time < report_lifetime;
  if (awaits_reports && survey.has_leader && copies_.contains({channel.id, channel.last_copy}))
    return channel.last_copy;
  if (survey.has_leader || best == nullptr) return NodeId::none;
  if (survey.has_pending_report) return channel.last_copy;
  // Viewers would leave the incarnation at an empty spare, although a holder that is only slow has their
  // units.
  if (best->last_index == LogIndex{} && survey.has_connected_nonreporter) return channel.last_copy;
  if (!is_last_copy_provisional(channel) || holders.size() == 1) return survey.best_holder;
  const bool has_lost_merger = has_lost_holder(channel, state_.get_view().get_nodes());
  if (has_lost_merger && channel.state == ChannelState::ended) return survey.best_holder;
  // Beside a lost merger, replicas report at once, so those that all run are probably in an election.
  if (has_lost_merger && survey.has_all_reports) return NodeId::none;
  // An empty spare has nothing to serve.
  return best->last_index != LogIndex{} ? survey.best_holder : NodeId::none;
}

void LastCopySelector::check_channel(const ChannelEntry& channel) {
  const auto& nodes = state_.get_view().get_nodes();
  if (channel.state == ChannelState::starting) return;
  const std::vector<NodeId> holders = list_remaining_holders(channel, nodes);
  if (holders.empty() && has_pending_output(channel)) {
    state_.record_event(fmt::format("channel {:?} incarnation={} has ended: every copy of its log is lost",
                                    channel.name, to_integer(channel.id)));
    return state_.interrupt_channel(channel.id, ChannelState::ended);
  }

  const Survey survey = survey_holders(channel, holders);
  const OrphanReport* best_report = survey.has_all_reports ? survey.best_report : nullptr;
  if (best_report != nullptr && best_report->last_index == LogIndex{}) return abandon_log(channel, holders);
  // Only a replica itself knows that it cannot vote, so every holder of the most current log is asked.
  const auto reports_no_quorum = [&](NodeId merger) {
    return *find_report(channel, merger) ==
           OrphanReport{best_report->last_term, best_report->last_index, /*has_quorum=*/false};
  };
  const bool loses_majority = !channel.has_lost_majority && survey.has_all_reports &&
                              std::ranges::any_of(holders, reports_no_quorum) &&
                              has_lost_holder(channel, nodes);
  const NodeId last_copy = loses_majority ? survey.best_holder : choose_last_copy(channel, holders, survey);
  const bool has_new_end = (channel.has_lost_majority || loses_majority) && best_report != nullptr &&
                           std::pair(best_report->last_term, best_report->last_index) >
                               std::pair(channel.final_term, channel.final_index);
  // No successor will reserve the id of its live salvage.
  if (last_copy != NodeId::none && channel.state == ChannelState::stopping && !channel.is_interrupted)
    state_.reserve_salvage_incarnation(channel.id);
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
  state_.reserve_salvage_incarnation(channel.id);
  state_.record_event(
      fmt::format("channel {:?} incarnation={} has lost a majority of its mergers; {:?} serves its last copy",
                  channel.name, to_integer(channel.id), state_.get_view().find_node(last_copy)->name));
  if (has_pending_output(channel)) state_.interrupt_channel(channel.id, ChannelState::stopping);
}

void LastCopySelector::abandon_log(ChannelEntry channel, const std::vector<NodeId>& holders) {
  std::vector<NodeId> lost_mergers = channel.replicas;
  std::ranges::copy(channel.retiring, std::back_inserter(lost_mergers));
  std::erase_if(lost_mergers, [&](NodeId merger) { return contains_node(holders, merger); });
  const ChannelId id = channel.id;
  channel.last_copy = NodeId::none;
  channel.is_log_lost = true;
  state_.put_channel(std::move(channel));
  // This releases the empty holders.
  if (!lost_mergers.empty()) state_.set_placement(id, {lost_mergers.front()}, {});
}

bool LastCopySelector::is_output_unavailable(const ChannelEntry& channel) const {
  const std::vector<NodeId> holders = list_remaining_holders(channel, state_.get_view().get_nodes());
  if (holders.empty()) return false;
  const auto is_running = [this](NodeId merger) { return state_.get_status(merger).is_connected; };
  if (channel.has_lost_majority)
    return !contains_node(holders, channel.last_copy) || !is_running(channel.last_copy);
  // A last copy may not know that the end of the output is committed.
  return channel.last_copy != NodeId::none ||
         std::ranges::count_if(holders, is_running) < std::min<ptrdiff_t>(std::ssize(holders), 2);
}

void LastCopySelector::expire_reports() {
  std::erase_if(
      copies_, [this](const auto& item) { return state_.now() - item.second.report_time > report_lifetime; });
}

}  // namespace tracksplit
