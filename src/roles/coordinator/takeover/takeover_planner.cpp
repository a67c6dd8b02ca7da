#include "roles/coordinator/takeover/takeover_planner.h"

#include <fmt/format.h>

#include <ranges>

#include "adapters/directory/holders.h"
#include "roles/coordinator/placement/placement.h"

namespace tracksplit {
namespace {

/// Replicas repeat their reports, and withdraw them without a message.
constexpr Duration report_lifetime = 3 * load_report_interval;

/// Bounds the size of an entry.
constexpr size_t max_archived_generation_count = 16;

/// An ingest repeats its request less often as the stall lasts.
Duration get_lifetime(const RequestTakeover& request) {
  return default_timing.silence_timeout + request.stall_time / 4;
}

bool is_doubtful(TakeoverCause cause) { return cause >= TakeoverCause::no_leader; }

/// A restored store may lack generations that the nodes know.
uint32_t choose_generation_number(const ClusterState& state, const ChannelEntry& channel,
                                  const LogOutage& outage) {
  Term term = std::max(channel.get_generation_term(), state.get_status(channel.id).term);
  if (outage.request) term = std::max(term, outage.request->message.highest_term);
  for (const auto& [merger, report] : outage.reports) term = std::max(term, report.term);
  return get_generation_number(term) + 1;
}

}  // namespace

void TakeoverPlanner::handle_request(NodeId ingest, const RequestTakeover& request) {
  const ChannelEntry* channel = state_.get_view().find_channel(request.channel);
  const NodeEntry* sender = state_.get_view().find_node(ingest);
  if (channel == nullptr || sender == nullptr || sender->role != Role::ingest ||
      request.generation_term < channel->get_generation_term())
    return;
  LogOutage& outage = get_outage(channel->id);
  // One ingest keeps the request, because a generation seals only one. The publisher's comes first.
  if (outage.request && outage.request->ingest != ingest &&
      outage.request->message.is_publishing >= request.is_publishing)
    return;
  outage.request = {ingest, request, runtime_.get_observed_time()};
  examine_outage(*channel, outage);
}

void TakeoverPlanner::handle_replica_report(NodeId merger, const ChannelReport& report) {
  LogOutage& outage = get_outage(report.channel);
  const Instant now = runtime_.get_observed_time();
  if (outage.reports.empty()) outage.leaderless_time = now;
  outage.reports[merger] = {*report.replica, report.term, now};
  // Only a request has the current length of the stall.
  if (!outage.request) examine_outage(*state_.get_view().find_channel(report.channel), outage);
}

void TakeoverPlanner::handle_leader_report(const ChannelReport& report) {
  const ChannelEntry& channel = *state_.get_view().find_channel(report.channel);
  if (const auto outage = outages_.find(channel.id); outage != outages_.end())
    outage->second.reports.erase(state_.get_status(channel.id).leader);
  if (is_takeover_pending(channel) &&
      report.settled_placement_version >= channel.generations.back().placement_version)
    establish_generation(channel, report.is_takeover_lossless);
  announce_losses(channel, report.losses);
}

void TakeoverPlanner::check_channels() {
  const DirectoryView& view = state_.get_view();
  const auto is_removed = [&](const auto& item) { return view.find_channel(item.first) == nullptr; };
  std::erase_if(channel_budgets_, is_removed);
  for (auto item = outages_.begin(); item != outages_.end();)
    item = is_removed(*item) || !expire_evidence(item->second) ? outages_.erase(item) : std::next(item);
  probe_.detect_own_pause();
  if (!outages_.empty()) probe_.probe_mergers(registry_.is_link_state_known());

  const std::map<ChannelId, Instant> previous_times = std::exchange(abandon_times_, {});
  const auto is_lost = [this](NodeId merger) { return state_.get_node_state(merger) == NodeState::lost; };
  for (const ChannelEntry& channel : state_.get_index().list_by_merger(is_lost)) {
    const ChannelId id = channel.id;
    if (channel.state == ChannelState::starting || channel.is_log_lost ||
        !is_lost(channel.replicas.front()) || !list_remaining_holders(channel, view.get_nodes()).empty())
      continue;
    // A publisher that returns continues the broadcast from its ring, unless the configuration is gone too.
    const Instant time = previous_times.contains(id) ? previous_times.at(id) : state_.now();
    if (channel.state == ChannelState::live && channel.config && state_.now() - time < publisher_timeout) {
      abandon_times_[id] = time;
    } else {
      end_lost_channel(channel);
    }
  }
}

LogOutage& TakeoverPlanner::get_outage(ChannelId id) {
  LogOutage& outage =
      outages_.try_emplace(id, LogOutage{.generation_time = runtime_.get_observed_time()}).first->second;
  expire_evidence(outage);
  return outage;
}

bool TakeoverPlanner::expire_evidence(LogOutage& outage) const {
  const Instant now = runtime_.get_observed_time();
  if (outage.request && (now - outage.request->time > get_lifetime(outage.request->message) ||
                         state_.get_node_state(outage.request->ingest) == NodeState::lost ||
                         !state_.get_status(outage.request->ingest).is_connected))
    outage.request.reset();
  std::erase_if(outage.reports, [&](const auto& item) { return now - item.second.time > report_lifetime; });
  return outage.request || !outage.reports.empty();
}

void TakeoverPlanner::examine_outage(const ChannelEntry& channel, LogOutage& outage) {
  if (channel.state == ChannelState::starting || channel.is_log_lost || !channel.config) return;
  probe_.probe_mergers(registry_.is_link_state_known());
  const std::optional<TakeoverCause> cause =
      find_takeover_cause(state_, probe_, channel, outage, runtime_.get_observed_time());
  if (!cause || !has_budget(channel.id, *cause) ||
      choose_generation_number(state_, channel, outage) > max_generation_number)
    return;
  const TakeoverSites sites{
      .responsive = probe_.list_responsive_mergers(),
      .survivors = list_survivors(channel, outage),
      .ingest = outage.request ? outage.request->ingest : NodeId::none,
      .unreachable = outage.request ? outage.request->message.unreachable_mergers : std::vector<NodeId>{},
      .failure_scores = score_failed_voters(channel),
      .is_congested = is_channel_congested(state_, probe_, channel)};
  std::vector<NodeId> voters = choose_takeover_voters(state_, channel, sites);
  if (voters.empty()) return;
  // If the disks are slow everywhere, as on a shared volume, or no merger has capacity, nothing is gained.
  // But a fast disk is better than a slow or full one, whatever is reserved on it.
  const bool has_slow_disk = std::ranges::any_of(channel.replicas, [&](NodeId merger) {
    return state_.has_slow_disk(merger) || state_.get_status(merger).load.disk.is_full;
  });
  const auto is_better = [&](NodeId merger) {
    if (has_slow_disk)
      return has_fast_disk(state_, merger) && state_.is_available(merger) && !state_.is_overloaded(merger);
    return is_merger_fast(state_, merger) && !probe_.is_congested(merger) &&
           (contains_node(sites.survivors, merger) || has_replica_capacity(state_, channel, merger));
  };
  if (cause == TakeoverCause::slow_majority &&
      (!is_better(voters.front()) || std::ranges::count_if(voters, is_better) < 2))
    return;
  take_budget(channel.id, *cause);
  add_generation(channel, outage, std::move(voters), *cause);
}

std::vector<NodeId> TakeoverPlanner::list_survivors(const ChannelEntry& channel,
                                                    const LogOutage& outage) const {
  std::vector<NodeId> survivors = list_remaining_holders(channel, state_.get_view().get_nodes());
  std::erase_if(survivors, [this](NodeId merger) { return !probe_.is_responsive(merger); });
  // A holder without a report is the leader, or has heard it until just now.
  const auto get_rank = [&](NodeId merger) {
    const auto report = outage.reports.find(merger);
    if (report != outage.reports.end())
      return std::tuple(false, report->second.replica.last_term, report->second.replica.last_index);
    const bool is_leader = merger == state_.get_status(channel.id).leader;
    return std::tuple(is_leader, Term{}, LogIndex{contains_node(channel.replicas, merger) ? 1U : 0U});
  };
  std::ranges::stable_sort(survivors, std::greater(), get_rank);
  return survivors;
}

std::map<NodeId, int> TakeoverPlanner::score_failed_voters(const ChannelEntry& channel) const {
  std::map<NodeId, int> scores;
  for (const GenerationEntry& generation : std::views::reverse(channel.generations)) {
    if (generation.is_established) break;
    // The cause is known, or the generation has only waited for an ingest.
    if (probe_.has_failed(generation.get_recovery_leader()) || generation.ingest == NodeId::none) continue;
    for (const GenerationVoter& voter : generation.voters) ++scores[voter.id];
    ++scores[generation.get_recovery_leader()];
  }
  return scores;
}

bool TakeoverPlanner::has_budget(ChannelId id, TakeoverCause cause) {
  const Instant now = runtime_.get_observed_time();
  const ChannelBudget& budget = channel_budgets_[id];
  return (is_doubtful(cause) ? budget.doubtful_causes : budget.failures).get_token_time(now) == now &&
         (is_doubtful(cause) ? doubtful_budget_ : failure_budget_).get_token_time(now) == now;
}

void TakeoverPlanner::take_budget(ChannelId id, TakeoverCause cause) {
  const Instant now = runtime_.get_observed_time();
  ChannelBudget& budget = channel_budgets_[id];
  (is_doubtful(cause) ? budget.doubtful_causes : budget.failures).take_token(now);
  (is_doubtful(cause) ? doubtful_budget_ : failure_budget_).take_token(now);
}

void TakeoverPlanner::add_generation(ChannelEntry channel, LogOutage& outage, std::vector<NodeId> voters,
                                     TakeoverCause cause) {
  const DirectoryView& view = state_.get_view();
  const uint32_t number = choose_generation_number(state_, channel, outage);
  GenerationEntry generation{
      .id = state_.allocate_channel_id(),
      .term = make_first_term(number, runtime_.generate_random()),
      .placement_version = channel.placement_version + 1,
      .ingest = outage.request ? outage.request->ingest : NodeId::none,
      .is_log_behind = cause == TakeoverCause::rolled_back_log ||
                       (is_takeover_pending(channel) && channel.generations.back().is_log_behind)};
  for (const NodeId voter : voters) generation.voters.push_back({voter, view.find_node(voter)->boot_id});
  std::vector<NodeId> retiring = list_remaining_holders(channel, view.get_nodes());
  generation.former_holders = retiring;
  // A holder that has reported this outage has survived its cause. If it is still connected, it may only be
  // busy with the backlogs of other takeovers, so a cut awaits its answer for the seal's timeout.
  std::ranges::copy_if(retiring, std::back_inserter(generation.silent_mergers), [&](NodeId merger) {
    return probe_.has_failed(merger) && !(probe_.is_silent(merger) && outage.reports.contains(merger));
  });
  std::erase_if(retiring, [&](NodeId merger) { return contains_node(voters, merger); });
  // The replaced generation releases no timestamp at or above its limit.
  if (channel.timeline_limit) {
    channel.timeline_floor = channel.timeline_limit;
    *channel.timeline_limit += timeline_reservation;
  }

  ++counters_.takeover_count;
  const char* reason = takeover_cause_names.at(to_integer(cause));
  ClusterEvent event = make_channel_event(event_types::channel_taken_over, channel,
                                          fmt::format("is taken over by {:?} in generation={}: {}",
                                                      view.find_node(voters.front())->name, number, reason),
                                          reason);
  event.node = view.find_node(voters.front())->name;
  state_.record_event(std::move(event));

  // The reports of the replaced leader no longer count.
  ChannelStatus& status = state_.get_status(channel.id);
  status.leader = status.lagging_voter = NodeId::none;
  status.complete_voter_count = 0;
  status.handover_deadline = {};
  outage.generation_time = outage.leaderless_time = runtime_.get_observed_time();
  if (outage.request) {
    // The ingest measures the stall anew. If it loses its publisher, the request must soon yield to another.
    outage.request->message.stall_time = 0us;
    outage.request->message.is_log_behind = false;
    outage.request->time = outage.generation_time;
  }
  const ChannelId id = channel.id;
  channel.generations.push_back(std::move(generation));
  state_.put_channel(std::move(channel));
  state_.set_placement(id, std::move(voters), std::move(retiring));
}

void TakeoverPlanner::establish_generation(ChannelEntry channel, bool is_lossless) {
  // Edges need the ids of all generations, for their viewers' cursors.
  for (size_t later_count = channel.generations.size(); GenerationEntry & replaced : channel.generations) {
    if (--later_count == 0) break;
    if (later_count >= max_archived_generation_count) replaced.former_holders.clear();
    replaced = {.id = replaced.id,
                .term = replaced.term,
                .is_established = replaced.is_established,
                .former_holders = replaced.former_holders,
                .loss_end = replaced.loss_end};
  }
  channel.generations.back().is_established = true;
  if (!is_lossless) ++counters_.cut_takeover_count;
  state_.record_event(make_channel_event(
      event_types::channel_continued, channel,
      fmt::format("continues in generation={} {}", get_generation_number(channel.get_generation_term()),
                  is_lossless ? "with its whole log" : "after a cut of its log"),
      is_lossless ? "lossless" : "cut"));
  outages_.erase(channel.id);
  state_.put_channel(std::move(channel));
}

void TakeoverPlanner::announce_losses(const ChannelEntry& channel, const std::vector<LostRange>& losses) {
  std::optional<SourceTime> end = channel.announced_loss_end;
  for (const LostRange& loss : losses) {
    if (loss.end_timestamp <= channel.announced_loss_end) continue;
    end = std::max(end, std::optional(loss.end_timestamp));
    ++counters_.lost_range_count;
    const char* source = loss.source == Source::video ? "video" : "audio";
    const std::string start =
        loss.first_timestamp <= SourceTime(-max_timestamp_magnitude)
            ? "the start"
            : fmt::format("timestamp_us={}", loss.first_timestamp.time_since_epoch() / 1us);
    state_.record_event(
        make_channel_event(event_types::channel_units_lost, channel,
                           fmt::format("has lost acknowledged {} from {} up to timestamp_us={}", source,
                                       start, loss.end_timestamp.time_since_epoch() / 1us),
                           source));
  }
  if (end == channel.announced_loss_end) return;
  ChannelEntry updated = channel;
  updated.announced_loss_end = end;
  if (!updated.generations.empty()) updated.generations.back().loss_end = end;
  state_.put_channel(std::move(updated));
}

void TakeoverPlanner::end_lost_channel(ChannelEntry channel) {
  const ChannelId id = channel.id;
  const bool has_ended = channel.state == ChannelState::ended;
  state_.record_event(
      make_channel_event(event_types::cluster_notice, channel, "has lost every copy of its log"));
  channel.is_log_lost = true;
  state_.put_channel(std::move(channel));
  if (!has_ended) state_.set_channel_state(id, ChannelState::ended);
}

}  // namespace tracksplit
