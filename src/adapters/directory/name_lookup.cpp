#include "adapters/directory/name_lookup.h"

#include "adapters/directory/holders.h"
#include "adapters/directory/routes.h"

namespace tracksplit {
namespace {

/// A view may lack the latest changes of the mergers, which shift the ranking.
constexpr size_t max_ranked_merger_count = 8;
constexpr Duration unused_link_timeout = 10s;

}  // namespace

NameLookup::NameLookup(Runtime& runtime, const DirectoryView& view, Hello self, bool needs_configs,
                       Handlers handlers)
    : runtime_(runtime),
      view_(view),
      needs_configs_(needs_configs),
      handlers_(std::move(handlers)),
      links_(runtime, self,
             {.on_frame = [this](Link& link, const Frame& frame) { handle_frame(link, frame); },
              .on_up = [this](Link& link) { handle_link_up(link); }},
             control_timing),
      timer_(runtime.create_timer([this] { advance_lookups(); })) {}

void NameLookup::start_lookup(const std::string& name, Duration delay) {
  Lookup& lookup = lookups_.try_emplace(name, Lookup{Instant::max()}).first->second;
  if (lookup.asked.empty()) schedule_lookup(lookup, std::min(lookup.next_time, runtime_.now() + delay));
}

void NameLookup::close_unused_links() {
  std::erase_if(use_times_, [this](const auto& item) {
    if (runtime_.now() - item.second < unused_link_timeout) return false;
    links_.close_link(links_.find_dialed(item.first)->get_id());
    return true;
  });
}

void NameLookup::schedule_lookup(Lookup& lookup, Instant time) {
  lookup.next_time = time;
  if (time >= next_time_) return;
  next_time_ = time;
  timer_->start_at(time);
}

void NameLookup::advance_lookups() {
  next_time_ = Instant::max();
  std::vector<std::string> ended_names;
  for (auto& [name, lookup] : lookups_) {
    if (runtime_.now() < lookup.next_time) {
      schedule_lookup(lookup, lookup.next_time);
    } else if (!advance_lookup(name, lookup)) {
      ended_names.push_back(name);
    }
  }
  for (const std::string& name : ended_names) lookups_.erase(name);
  for (const std::string& name : ended_names) handlers_.on_end(name);
}

bool NameLookup::advance_lookup(const std::string& name, Lookup& lookup) {
  const Instant now = runtime_.now();
  if (const NodeEntry* merger = find_next_merger(name, lookup)) {
    lookup.asked.insert(merger->id);
    lookup.unanswered.insert(merger->id);
    lookup.request_time = use_times_[merger->id] = now;
    if (Link& link = links_.dial_peer(merger->id, merger->peer_address); link.is_up())
      send_request(link, name);
  } else if (lookup.unanswered.size() < lookup.asked.size()) {
    if (lookup.unanswered.empty() || now - lookup.request_time >= default_timing.silence_timeout)
      return false;
  } else if (now - lookup.request_time >= default_timing.get_handshake_timeout()) {
    lookup = {};
  }
  schedule_lookup(lookup, now + hedge_delay);
  return true;
}

const NodeEntry* NameLookup::find_next_merger(const std::string& name, const Lookup& lookup) const {
  const ChannelEntry* latest = view_.find_channel_by_name(name);
  std::vector<NodeId> mergers =
      MergerRanking(view_.get_nodes())
          .rank_mergers(get_route_bucket(name),
                        latest != nullptr ? route_holder_count : max_ranked_merger_count);
  if (latest != nullptr)
    std::ranges::copy(list_remaining_holders(*latest, view_.get_nodes()), std::back_inserter(mergers));
  // The state is only a hint, and may be outdated.
  const NodeEntry* down_merger = nullptr;
  for (const NodeId id : mergers) {
    const NodeEntry* merger = view_.find_node(id);
    if (merger == nullptr || lookup.asked.contains(id)) continue;
    if (merger->state != NodeState::down) return merger;
    if (down_merger == nullptr) down_merger = merger;
  }
  return down_merger;
}

void NameLookup::send_request(Link& link, const std::string& name) const {
  link.send(FetchName{view_.get_version().cluster_id, name, needs_configs_});
}

void NameLookup::handle_link_up(Link& link) const {
  for (const auto& [name, lookup] : lookups_) {
    if (lookup.unanswered.contains(link.get_peer())) send_request(link, name);
  }
}

void NameLookup::handle_frame(const Link& link, const Frame& frame) {
  if (frame.type != NameEntries::type) return;
  auto answer = decode<NameEntries>(frame.body);
  const auto found = lookups_.find(answer.name);
  if (found == lookups_.end() || found->second.unanswered.erase(link.get_peer()) == 0) return;
  schedule_lookup(found->second, runtime_.now());
  handlers_.on_answer(std::move(answer));
}

}  // namespace tracksplit
