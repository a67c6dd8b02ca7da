#include "channel/replication/replica_group.h"

#include <fmt/format.h>

#include <iterator>
#include <sstream>

#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

constexpr size_t history_chunk_entry_count = 100;
constexpr NodeId ingest{100};

ReplicaState make_initial_state(std::vector<NodeId> voters = {NodeId{1}, NodeId{2}, NodeId{3}}) {
  return {.base = {.membership = {.voters = std::move(voters), .placement_version = 1}},
          .created_placement_version = 1};
}

std::string format_nodes(const char* label, const std::vector<NodeId>& nodes) {
  std::set<uint64_t> ids;
  for (const NodeId node : nodes) ids.insert(to_integer(node));
  return ids.empty() ? "" : fmt::format(" {}={}", label, fmt::join(ids, ","));
}

std::string format_range(const LogSuffix& suffix) {
  const LogIndex index = suffix.previous.index;
  if (suffix.entries.count == 0) return fmt::format("previous={}", index);
  return fmt::format("entries={}..{}", index + 1, index + suffix.entries.count);
}

/// Prints a term of a later generation as "generation.election".
std::string format_term(Term term) {
  const uint32_t generation = get_generation_number(term);
  return generation == 0 ? fmt::to_string(term)
                         : fmt::format("{}.{}", generation, term - make_first_term(generation));
}

const char* get_state_name(const Replica& replica) {
  constexpr std::array role_names{"follower", "pre_candidate", "candidate", "leader"};
  if (replica.is_taking_over()) return "taking_over";
  if (replica.is_detached()) return "detached";
  return replica.is_recovering() ? "recovering" : role_names.at(to_integer(replica.get_role()));
}

struct MessageFormatter {
  std::string operator()(const Append& message) const {
    constexpr std::array duty_names{"", " substitute", " standby", " head_holder"};
    return fmt::format("Append term={} {} commit={}{}", format_term(message.term),
                       format_range(message.suffix), message.commit_index,
                       duty_names.at(to_integer(message.duty)));
  }
  std::string operator()(const AppendReply& message) const {
    constexpr std::array names{"synced", "mismatch", "not_ready"};
    return fmt::format("AppendReply term={} {} index={}", format_term(message.term),
                       names.at(to_integer(message.status)), message.position.index);
  }
  std::string operator()(const VoteRequest& message) const {
    return fmt::format("{}VoteRequest term={}", message.is_pre_vote ? "Pre" : "", message.term);
  }
  std::string operator()(const VoteReply& message) const {
    return fmt::format("{}VoteReply {}", message.is_pre_vote ? "Pre" : "",
                       message.is_granted ? "granted" : "refused");
  }
  std::string operator()(const TakeLeadership&) const { return "TakeLeadership"; }
  std::string operator()(const RecoveryQuery&) const { return "RecoveryQuery"; }
  std::string operator()(const RecoveryAnswer& message) const {
    return fmt::format("RecoveryAnswer term={} last={}", message.term, message.last_entry.index);
  }
  std::string operator()(const RecoveryFetch&) const { return "RecoveryFetch"; }
  std::string operator()(const RecoveryEntries& message) const {
    return "RecoveryEntries " + format_range(message.suffix);
  }
  std::string operator()(const HistoryRequest& message) const {
    return fmt::format("HistoryRequest last={}", message.last_entry.index);
  }
  std::string operator()(const Seal& message) const { return fmt::format("Seal round={}", message.round); }
  std::string operator()(const SealAnswer& message) const {
    return fmt::format("SealAnswer round={} last={} trusted=[{}]", message.round, message.last_entry.index,
                       fmt::join(message.trusted_generations, ","));
  }
};

}  // namespace

ReplicaGroup::ReplicaGroup() { publish_placement({1, 2, 3}); }

std::string ReplicaGroup::run_command(const std::string& line) {
  std::istringstream words(line);
  std::string name;
  words >> name;
  const std::vector<uint64_t> arguments(std::istream_iterator<uint64_t>(words), {});
  const auto get_node = [&]() -> Node& { return nodes_.at(NodeId{arguments.at(0)}); };
  const auto append_records = [&](const Record& record, uint64_t count) {
    Replica& replica = *get_node().replica;
    for (; count > 0; --count) replica.append({replica.get_term(), record});
    replica.request_commit();
  };
  const std::map<std::string, std::function<void()>> commands{
      {"run", [&] { run_for(arguments.at(0) * 1ms); }},
      {"tick",
       [&] {
         advance_time(arguments.at(1) * 1ms);
         get_node().replica->handle_tick();
       }},
      {"settle", [&] { run_until_idle(); }},
      {"step", [&] { run_step(get_node()); }},
      {"avoid", [&] { avoided_nodes_.insert(NodeId{arguments.at(0)}); }},
      {"status", [&] { print_status(); }},
      {"append", [&] { append_records(BarrierRecord{}, arguments.at(1)); }},
      {"checkpoint",
       [&] {
         // It starts the head as soon as it is committed, without a further checkpoint that records that.
         const LogIndex index = get_node().log->get_last_index() + 1;
         append_records(CheckpointRecord{.replay_from = index, .commit_index = index}, 1);
       }},
      {"init",
       [&] {
         nodes_.clear();
         placement_ = {};
         publish_placement(arguments);
       }},
      {"copies",
       [&] {
         config_.payload_copy_count = arguments.at(0);
         run_command("init 1 2 3");
       }},
      {"share_zone",
       [&] {
         nodes_in_shared_zone_ = {NodeId{arguments.at(0)}, NodeId{arguments.at(1)}};
       }},
      {"place", [&] { publish_placement(arguments); }},
      {"take_over", [&] { publish_generation(arguments); }},
      {"seal_ingest",
       [&] {
         Replica& replica = *get_node().replica;
         replica.handle_ingest_seal(ingest, replica.get_term(), std::nullopt);
       }},
      {"pause", [&] { get_node().health = Health::paused; }},
      {"resume",
       [&] {
         get_node().health = Health::running;
         get_node().is_silent = false;
       }},
      {"inform", [&] { get_node().replica->set_placement(placement_); }},
      {"kill",
       [&] {
         get_node().health = Health::killed;
         for (auto& [id, node] : nodes_) node.replica->handle_link_down(get_node().environment.self);
       }},
      {"restart", [&] { start_replica(get_node()); }},
      {"roll_back",
       [&] {
         get_node().synced_state = make_initial_state();
         get_node().synced_entries.clear();
       }},
      {"lose", [&] { lost_nodes_.insert(NodeId{arguments.at(0)}); }},
      {"suspect",
       [&] {
         get_node().suspected_peers.insert(NodeId{arguments.at(1)});
         get_node().replica->handle_suspicion_change(NodeId{arguments.at(1)});
       }},
      {"hold_syncs", [&] { get_node().are_syncs_held = true; }},
      {"release_syncs", [&] { get_node().are_syncs_held = false; }},
      {"congest", [&] { get_node().environment.is_store_congested = true; }},
      {"fill_link", [&] { get_node().environment.work_budget.update_load({}, {.network_delay = 1s}); }},
      {"replay", [&] { get_node().replica->set_replaying_reader(true); }},
      {"drain", [&] { get_node().environment.is_draining = true; }},
  };
  commands.at(name)();
  return std::exchange(output_, {});
}

void ReplicaGroup::publish_placement(const std::vector<uint64_t>& replicas) {
  add_replicas(replicas);
  for (auto& [id, node] : nodes_) node.replica->set_placement(placement_);
}

void ReplicaGroup::publish_generation(const std::vector<uint64_t>& voters) {
  add_replicas(voters);
  const auto number = static_cast<uint32_t>(placement_.generations.size() + 1);
  GenerationEntry generation{.id = ChannelId{1 + number},
                             .term = make_first_term(number),
                             .placement_version = placement_.version,
                             .ingest = ingest};
  for (const NodeId id : placement_.replicas)
    generation.voters.push_back({id, nodes_.at(id).environment.boot_id});
  for (auto& [id, node] : nodes_) {
    node.is_silent = node.health == Health::paused;
    if (node.is_silent) generation.silent_mergers.push_back(id);
  }
  placement_.generations.push_back(generation);
  for (const NodeId id : placement_.replicas) {
    if (nodes_.at(id).health == Health::running) nodes_.at(id).replica->set_placement(placement_);
  }
}

void ReplicaGroup::add_replicas(const std::vector<uint64_t>& replicas) {
  placement_ = {.version = placement_.version + 1, .generations = placement_.generations};
  for (const uint64_t id : replicas) placement_.replicas.push_back(NodeId{id});
  for (const auto& [id, node] : nodes_) {
    if (!contains_node(placement_.replicas, id)) placement_.retiring.push_back(id);
  }
  for (const NodeId id : placement_.replicas) {
    if (nodes_.contains(id)) continue;
    Node& node = nodes_[id];
    const auto get_peer_state = [this, &node](NodeId peer) {
      return PeerState{.is_up = nodes_.at(peer).health != Health::killed,
                       .is_suspected = node.suspected_peers.contains(peer) || nodes_.at(peer).is_silent,
                       .is_lost = lost_nodes_.contains(peer)};
    };
    const auto count_shared_domains = [this, id](NodeId peer) {
      return nodes_in_shared_zone_ == std::set{id, peer} ? 1 : 0;
    };
    node.environment = {.self = id,
                        .get_peer_state = get_peer_state,
                        .is_avoided = [this](NodeId peer) { return avoided_nodes_.contains(peer); },
                        .count_shared_domains = count_shared_domains,
                        .now = now_,
                        .generate_random = std::mt19937_64(to_integer(id))};
    node.synced_state = placement_.version == 1
                            ? make_initial_state(placement_.replicas)
                            : ReplicaState{.created_placement_version = placement_.version};
    start_replica(node);
  }
}

void ReplicaGroup::start_replica(Node& node) {
  StoredReplica stored{.channel = ChannelId{1},
                       .config = config_,
                       .state = node.synced_state,
                       .last_index = node.synced_state.base.last_removed.index};
  for (const auto& [index, entry] : node.synced_entries) {
    stored.last_index = std::max(stored.last_index, index);
    if (entry.is_structural() && stored.state.is_retained(index))
      stored.structural_entries.push_back({index, entry});
  }
  node.replica.reset();
  node.health = Health::running;
  node.synced_write_count = 0;
  node.environment.effects = {};
  ++node.environment.boot_id;
  node.replica.emplace(node.environment, node.log.emplace(std::move(stored))).set_placement(placement_);
}

void ReplicaGroup::advance_time(Duration duration) {
  now_ += duration;
  for (auto& [id, node] : nodes_) node.environment.now = now_;
}

void ReplicaGroup::run_for(Duration duration) {
  for (; duration > 0us; duration -= 10ms) {
    advance_time(10ms);
    for (auto& [id, node] : nodes_) {
      if (node.health == Health::running) node.replica->handle_tick();
    }
    run_until_idle();
  }
  output_.clear();
}

void ReplicaGroup::run_until_idle() {
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (auto& [id, node] : nodes_) {
      if (node.health == Health::running) has_progress |= run_step(node);
    }
  }
}

bool ReplicaGroup::run_step(Node& node) {
  node.replica->count_votes();
  node.replica->flush();
  if (const Takeover::Adoption* adoption = node.replica->find_adoption()) {
    node.adoption = *adoption;
    node.replica->start_generation({});
    return true;
  }
  const bool has_effects = apply_effects(node);
  return sync_writes(node) || has_effects;
}

bool ReplicaGroup::sync_writes(Node& node) {
  if (node.are_syncs_held) return false;
  const uint64_t previous_count = node.synced_write_count;
  auto& entries = node.synced_entries;
  node.log->take_writes([&](const LogWrite& write) {
    ++node.synced_write_count;
    if (write.discarded_log != nullptr) entries.clear();
    if (write.state == nullptr) {
      entries.erase(entries.lower_bound(write.first_index), entries.end());
    } else {
      node.synced_state = *write.state;
    }
    for (LogIndex index = write.first_index; LogEntry & entry : decode_entries(write.entries))
      entries[index++] = std::move(entry);
  });
  node.log->set_synced_write_count(node.synced_write_count);
  return node.synced_write_count != previous_count;
}

bool ReplicaGroup::apply_effects(Node& node) {
  ReplicaEffects effects = std::exchange(node.environment.effects, {});
  for (auto& [peer, message] : effects.messages)
    deliver_message(node.environment.self, peer, std::move(message));
  for (const LogRead& read : effects.reads) {
    LogSuffix suffix = node.log->get_empty_suffix(read.first_index);
    for (LogIndex index = read.first_index; node.synced_entries.contains(index); ++index)
      suffix.entries.append(encode_entries({&node.synced_entries.at(index), 1}));
    node.replica->handle_read(read, std::move(suffix));
  }
  return !effects.messages.empty() || !effects.reads.empty();
}

void ReplicaGroup::deliver_message(NodeId sender, NodeId receiver, ReplicaMessage message) {
  Node& node = nodes_.at(receiver);
  if (node.health != Health::running) return;
  output_ += fmt::format("{}->{} {}\n", to_integer(sender), to_integer(receiver),
                         std::visit(MessageFormatter(), message));
  node.suspected_peers.erase(sender);
  const auto handle_message = [&]<class Message>(Message& value) {
    if constexpr (std::is_same_v<Message, HistoryRequest>) {
      std::vector<LogEntry> entries;
      const LogOutline* outline = node.log->find_outline(value.last_entry);
      for (LogIndex index = value.last_entry.index; outline != nullptr && index > outline->get_base_index() &&
                                                    entries.size() < history_chunk_entry_count;
           --index)
        entries.insert(entries.begin(), node.synced_entries.at(index));
      nodes_.at(sender).replica->handle_message(
          receiver, node.log->make_history_reply(value.last_entry, entries, now_));
    } else {
      node.replica->handle_message(sender, std::move(value));
    }
  };
  std::visit(handle_message, message);
}

void ReplicaGroup::print_status() {
  for (const auto& [id, node] : nodes_) {
    if (node.health == Health::killed) continue;
    const Replica& replica = *node.replica;
    const Membership& membership = node.log->get_membership();
    output_ += fmt::format(
        "{} {} term={} base={} commit={} last={}{}{}{}", to_integer(id), get_state_name(replica),
        format_term(replica.get_term()), node.log->get_base_index(), replica.get_commit_index(),
        node.log->get_last_index(), format_nodes("voters", membership.voters),
        format_nodes("outgoing", membership.outgoing_voters), format_nodes("learners", membership.learners));
    for (const LogFragment& fragment : node.log->get_state().fragments)
      output_ += fmt::format(" fragment={}..{}", fragment.base.last_removed.index + 1, fragment.last_index);
    if (replica.is_leader())
      output_ += fmt::format(" complete_voters={}", replica.get_leadership().count_complete_voters());
    if (node.adoption)
      output_ += fmt::format(" {} shared={}", node.adoption->is_lossless ? "lossless" : "lossy",
                             node.adoption->shared_index);
    output_ += '\n';
  }
}

}  // namespace tracksplit
