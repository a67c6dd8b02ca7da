#include "channel/replication/takeover.h"

#include "channel/replication/recovery.h"

namespace tracksplit {

Membership Takeover::make_membership(const GenerationEntry& generation) {
  Membership membership{.placement_version = generation.placement_version};
  for (const GenerationVoter& voter : generation.voters) membership.voters.push_back(voter.id);
  return membership;
}

uint32_t Takeover::get_log_generation(const SealAnswer& answer) {
  return get_generation_number(answer.last_entry.term);
}

Takeover::Takeover(ReplicaEnvironment& environment, ReplicaLog& log, const Placement& placement)
    : environment_(environment),
      log_(log),
      placement_(placement),
      generation_(placement.generations.back()),
      start_time_(environment.now) {
  handle_tick();
}

std::optional<uint32_t> Takeover::find_own_round() const {
  if (!answers_.contains(environment_.self)) return 0U;
  const auto* confirming = std::get_if<Confirming>(&phase_);
  if (confirming == nullptr || confirming->confirmed_nodes.contains(environment_.self)) return std::nullopt;
  return round_;
}

std::vector<NodeId> Takeover::list_holders() const {
  std::vector<NodeId> holders = list_possible_holders(log_.get_membership(), placement_);
  for (const auto& [number, membership] : list_open_generations())
    holders = merge_nodes(std::move(holders), list_members(membership));
  std::erase_if(holders, [&](NodeId node) { return environment_.is_lost(node); });
  return holders;
}

void Takeover::send_seal(NodeId peer) {
  if (peer == environment_.self) return;
  asked_nodes_.insert(peer);
  const auto* confirming = std::get_if<Confirming>(&phase_);
  if (!answers_.contains(peer)) {
    environment_.send(peer, Seal{log_.get_channel(), generation_.term, 0});
  } else if (confirming != nullptr && confirming->nodes.contains(peer) &&
             !confirming->confirmed_nodes.contains(peer)) {
    environment_.send(peer, Seal{log_.get_channel(), generation_.term, round_});
  }
}

void Takeover::handle_link_up(NodeId peer) {
  if (asked_nodes_.contains(peer)) send_seal(peer);
}

void Takeover::handle_tick() {
  if (environment_.now >= next_request_time_) {
    next_request_time_ = environment_.now + environment_.timing.get_probe_interval();
    for (const NodeId node : list_holders()) send_seal(node);
  }
  advance_phase();
}

void Takeover::handle_answer(NodeId peer, const SealAnswer& answer) {
  if (find_adoption() != nullptr) return;
  if (const auto* fetching = std::get_if<Fetching>(&phase_); fetching != nullptr && answers_.contains(peer)) {
    if (peer == fetching->source && (!answer.has_head || answer.last_entry < answers_.at(peer).last_entry))
      abandon_fetch();
    return;
  }
  auto* confirming = std::get_if<Confirming>(&phase_);
  if (confirming == nullptr || !confirming->nodes.contains(peer)) {
    answers_[peer] = answer;
  } else if (answers_.at(peer).boot_id != answer.boot_id) {
    answers_[peer] = answer;
    phase_.emplace<Sealing>();
  } else if (answer.round == round_) {
    (answer.is_synced ? confirming->confirmed_nodes : confirming->unsynced_nodes).insert(peer);
  }
  for (const NodeId node : list_holders()) {
    if (!asked_nodes_.contains(node)) send_seal(node);
  }
  advance_phase();
}

void Takeover::handle_unreadable_entry(LogIndex index) {
  unreadable_index_ = index;
  answers_.erase(environment_.self);
  phase_.emplace<Sealing>();
}

void Takeover::handle_ingest_seal(NodeId ingest, std::optional<SourceTime> released_bound) {
  if (ingest != generation_.ingest) return;
  is_ingest_sealed_ = true;
  released_bound_ = std::max(released_bound_, released_bound);
  advance_phase();
}

std::vector<std::pair<uint32_t, Membership>> Takeover::list_open_generations() const {
  const NodeId node = find_most_current_node(/*is_source=*/false);
  if (node == NodeId::none) return {};
  const uint32_t first_number = get_log_generation(answers_.at(node));
  std::vector<std::pair<uint32_t, Membership>> generations{{first_number, answers_.at(node).membership}};
  for (const GenerationEntry& generation : placement_.generations) {
    const uint32_t number = get_generation_number(generation.term);
    if (number > first_number && generation.term < generation_.term)
      generations.emplace_back(number, make_membership(generation));
  }
  return generations;
}

bool Takeover::is_lossless(const NodePredicate& is_counted) const {
  const NodeId source = choose_source();
  if (generation_.is_log_behind || unreadable_index_ || source == NodeId::none ||
      answers_.at(source).last_entry < answers_.at(find_most_current_node(/*is_source=*/false)).last_entry)
    return false;
  return std::ranges::all_of(list_open_generations(), [&](const auto& generation) {
    return environment_.is_quorum(generation.second, [&](NodeId node) {
      return is_counted(node) &&
             std::ranges::count(answers_.at(node).trusted_generations, generation.first) != 0;
    });
  });
}

bool Takeover::has_elapsed(Instant start_time, Duration timeout) const {
  constexpr int crossing_count = 4;
  return environment_.now - start_time >= timeout + crossing_count * environment_.network_delay;
}

bool Takeover::is_earlier_member(NodeId node) const {
  return contains_node(placement_.retiring, node) ||
         std::ranges::any_of(list_open_generations(), [&](const auto& generation) {
           return contains_node(list_members(generation.second), node);
         });
}

// A cut without a running holder can lose units and history that a little more time would have saved.
bool Takeover::is_answer_expected(NodeId node) const {
  if (answers_.contains(node)) return false;
  // On a congested link, the answer is queued behind the entries of other channels.
  if (environment_.is_responsive(node) && is_earlier_member(node)) return true;
  // This comes second, because the coordinator also lists a running merger that has no session with it.
  if (contains_node(generation_.silent_mergers, node)) return false;
  const PeerState peer = environment_.get_peer_state(node);
  const ReplicationTiming& timing = environment_.timing;
  return !has_elapsed(start_time_, peer.is_up && peer.can_reply ? timing.links.get_operation_timeout()
                                                                : timing.get_seal_timeout());
}

bool Takeover::is_any_answer_expected() const {
  return std::ranges::any_of(list_holders(), [this](NodeId node) { return is_answer_expected(node); });
}

bool Takeover::has_all_answers() const {
  return std::ranges::all_of(list_holders(), [this](NodeId node) { return answers_.contains(node); });
}

bool Takeover::may_cut() const {
  if (is_any_answer_expected()) return false;
  if (is_ingest_sealed_) return true;
  if (generation_.ingest != NodeId::none && !has_elapsed(start_time_, environment_.timing.get_seal_timeout()))
    return false;
  // Nothing could replay what a cut loses, so no missing node may hold a further unit.
  const NodeId source = choose_source();
  return (source != NodeId::none && answers_.at(source).has_stream_end && !unreadable_index_) ||
         has_all_answers();
}

void Takeover::advance_phase() {
  if (find_adoption() != nullptr || !answers_.contains(environment_.self)) return;
  if (const auto* fetching = std::get_if<Fetching>(&phase_)) {
    if (has_elapsed(fetching->request_time, fetching->timeout)) handle_fetch_timeout();
    return;
  }
  if (std::holds_alternative<Joining>(phase_)) return continue_join();
  if (!exclude_uncommitted_logs()) return;
  if (const auto* confirming = std::get_if<Confirming>(&phase_)) {
    if (is_lossless([&](NodeId node) { return confirming->confirmed_nodes.contains(node); }))
      return start_fetch(true);
    if (!has_elapsed(confirming->start_time, environment_.timing.links.heartbeat_interval)) return;
    // One slow disk may forget its seal, like one that is rolled back: the restart rule restores it.
    for (const NodeId slow_node : confirming->unsynced_nodes) {
      if (is_lossless(
              [&](NodeId node) { return node == slow_node || confirming->confirmed_nodes.contains(node); }))
        return start_fetch(true);
    }
    if (!has_elapsed(confirming->start_time, environment_.timing.get_seal_timeout())) return;
    if (may_cut()) return start_fetch(false);
    // Slow disks can still confirm, so only a further answer is a reason to start again.
    if (confirming->nodes.size() == answers_.size()) return;
    phase_.emplace<Sealing>();
  }
  if (is_lossless([&](NodeId node) { return answers_.contains(node); })) {
    ++round_;
    auto& confirming = phase_.emplace<Confirming>();
    confirming.start_time = environment_.now;
    for (const auto& [node, answer] : answers_) confirming.nodes.insert(node);
    for (const NodeId node : confirming.nodes) send_seal(node);
  } else if (may_cut()) {
    start_fetch(false);
  }
}

void Takeover::start_fetch(bool is_lossless) {
  const NodeId source = choose_source();
  const EntryId last_entry = source == NodeId::none ? EntryId{} : answers_.at(source).last_entry;
  if (source != NodeId::none && find_tail_holder(last_entry) == environment_.self)
    return start_join(source, Joining::Part::head);
  // The local log is ahead only if it lacks its head, or if its generation is excluded.
  // One without its head would get only the entries after its end.
  if (source != environment_.self && (log_.get_last_entry() >= last_entry || !log_.has_head()))
    log_.discard_entries();
  if (source == environment_.self || log_.get_last_entry() == last_entry) return finish_fetch(is_lossless);
  phase_.emplace<Fetching>(Fetching{.source = source,
                                    .nonce = to_integer(generation_.term),
                                    .is_lossless = is_lossless,
                                    .timeout = environment_.timing.get_reply_timeout()});
  send_fetch(log_.get_last_entry());
}

// The reply to a fetch starts after `entry` only if the source has it.
void Takeover::start_comparison(NodeId source, EntryId entry) {
  phase_.emplace<Fetching>(Fetching{.source = source,
                                    .nonce = environment_.generate_random(),
                                    .compared_entry = entry,
                                    .timeout = environment_.timing.get_reply_timeout()});
  send_fetch(entry);
}

void Takeover::handle_fetch_timeout() {
  auto& fetching = std::get<Fetching>(phase_);
  // On a congested link, the chunk is only late. Any other log would lose units.
  if (!environment_.is_up(fetching.source)) return abandon_fetch();
  fetching.timeout *= 2;
  environment_.send(fetching.source, Seal{log_.get_channel(), generation_.term, 0});
  send_fetch(fetching.compared_entry.value_or(log_.get_last_entry()));
}

void Takeover::abandon_fetch() {
  answers_.erase(std::get<Fetching>(phase_).source);
  // What was fetched may have replaced the head of the local log.
  answers_.erase(environment_.self);
  start_time_ = environment_.now;
  phase_.emplace<Sealing>();
}

void Takeover::send_fetch(EntryId position) {
  auto& fetching = std::get<Fetching>(phase_);
  fetching.request_time = environment_.now;
  environment_.send(fetching.source, RecoveryFetch{log_.get_channel(), fetching.nonce, position});
}

void Takeover::handle_entries(NodeId peer, RecoveryEntries message) {
  if (const auto* joining = std::get_if<Joining>(&phase_);
      joining != nullptr && peer == joining->peer && message.nonce == joining->nonce)
    return merge_tail(std::move(message));
  const auto* fetching = std::get_if<Fetching>(&phase_);
  if (fetching == nullptr || peer != fetching->source || message.nonce != fetching->nonce) return;
  if (fetching->compared_entry) {
    const std::vector<LogEntry> entries = decode_entries(message.suffix.entries);
    record_comparison(peer, *fetching->compared_entry, message.suffix.previous,
                      entries.empty() ? Term{} : entries.front().term);
    phase_.emplace<Sealing>();
    return advance_phase();
  }
  const std::optional<EntryId> position = merge_fetched_entries(environment_, log_, std::move(message));
  if (!position) return;
  log_.get_last_entry() >= answers_.at(peer).last_entry ? finish_fetch(fetching->is_lossless)
                                                        : send_fetch(*position);
}

void Takeover::finish_fetch(bool is_lossless) {
  // The own answer is outdated by now.
  joined_nodes_.insert(environment_.self);
  const NodeId tail_holder =
      is_lossless || choose_source() == NodeId::none ? NodeId::none : find_tail_holder(log_.get_last_entry());
  tail_holder == NodeId::none ? adopt_log(is_lossless) : start_join(tail_holder, Joining::Part::tail);
}

void Takeover::adopt_log(bool is_lossless) {
  const uint32_t generation = log_.get_generation();
  if (unreadable_index_ && log_.is_damaged(*unreadable_index_)) log_.cut_entries(*unreadable_index_);
  const EntryId last_entry = log_.get_last_entry();
  for (const auto& [node, answer] : answers_) {
    const auto [term, index] = answer.committed_entry;
    // A later generation may have committed a tail that this log's own generation had replaced.
    if (get_log_generation(answer) <= get_generation_number(last_entry.term) &&
        index >= log_.get_base_index() && index <= last_entry.index && log_.get_entry_term(index) == term)
      log_.advance_commit_index(index);
  }
  // Beyond the commit index, the source may be a deposed leader whose entries viewers have never received.
  LogIndex shared_index = is_lossless ? last_entry.index : log_.get_commit_index();
  // That index may be the commit of a generation whose record is cut.
  if (log_.get_generation() < generation)
    shared_index = std::min(shared_index, log_.get_recorded_commit_index());
  phase_.emplace<Adoption>(Adoption{is_lossless, generation_.is_log_behind ? LogIndex{} : shared_index});
}

GenerationRecord Takeover::make_record(std::vector<BundleIndex> shared_bundle_ends) const {
  const auto& [is_lossless, shared_index] = std::get<Adoption>(phase_);
  return {
      .cut = {generation_.id, std::move(shared_bundle_ends), is_lossless ? std::nullopt : released_bound_},
      .membership = make_membership(generation_),
      .is_lossless = is_lossless,
      .shared_index = shared_index,
      .generation_number = get_generation_number(generation_.term)};
}

}  // namespace tracksplit
