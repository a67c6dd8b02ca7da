#include "roles/merger/reachability.h"

#include "adapters/directory/control_link.h"
#include "channel/replication/cut_off_mask.h"
#include "protocol/peer/reachability_messages.h"

namespace tracksplit {
namespace {

constexpr Duration report_lifetime = 5 * unreachable_report_interval;

}  // namespace

void Reachability::handle_link_up(const Link& link) {
  const Role role = link.get_peer_role();
  if (role == Role::merger || role == Role::coordinator) return;
  peers_[link.get_peer()] = {.role = role, .link = link.get_id()};
  next_check_time_ = {};
}

void Reachability::handle_link_down(const Link& link, LinkLoss loss) {
  const auto peer = peers_.find(link.get_peer());
  if (peer == peers_.end() || peer->second.link != link.get_id()) return;
  peer->second.is_silent |= loss == LinkLoss::silent;
  next_check_time_ = {};
}

void Reachability::handle_report(NodeId reporter) {
  const NodeEntry* node = directory_.find_node(reporter);
  if (node == nullptr || (node->role != Role::ingest && node->role != Role::edge)) return;
  Peer& peer = peers_.try_emplace(reporter, Peer{.role = node->role}).first->second;
  peer.report_end_time = runtime_.get_observed_time() + report_lifetime;
}

Reachability::Verdict Reachability::check_links() {
  const Instant now = runtime_.get_observed_time();
  if (now < next_check_time_) return verdict_;
  next_check_time_ = now + links_.get_timing().heartbeat_interval;
  if (now >= next_discovery_time_) {
    next_discovery_time_ = now + links_.get_timing().silence_timeout;
    add_dialed_processors();
  }
  return verdict_ = judge_peers();
}

void Reachability::add_dialed_processors() {
  for (const auto& [id, node] : directory_.get_nodes()) {
    if (!is_processor(node.role) || node.state != NodeState::up) continue;
    if (const Link* link = links_.find_dialed(id))
      peers_.try_emplace(id, Peer{.role = node.role}).first->second.link = link->get_id();
  }
}

Reachability::Verdict Reachability::judge_peers() {
  struct Counts {
    int total = 0;
    int failed = 0;
    int down = 0;
  };
  const Instant now = runtime_.get_observed_time();
  std::map<Role, Counts> counts;
  for (auto item = peers_.begin(); item != peers_.end();) {
    auto& [id, peer] = *item;
    const Link* link = links_.find(peer.link);
    const bool is_dialed = link != nullptr && link->is_dialed();
    if (is_dialed) peer.outage.observe_link(*link, directory_, now);
    const bool is_reported = now < peer.report_end_time && (link == nullptr || !link->is_up_both_ways());
    const bool is_down = peer.is_silent || is_reported || (is_dialed && peer.outage.is_active());
    const NodeEntry* node = directory_.find_node(id);
    if (is_down ? node == nullptr || node->state != NodeState::up : link == nullptr || !link->is_up()) {
      item = peers_.erase(item);
      continue;
    }
    // By then, the followers have told their leader whether they lack that processor too.
    const bool has_failed =
        peer.is_silent || is_reported ||
        (is_dialed && peer.outage.has_lasted(links_.get_timing().get_reply_timeout(), now));
    Counts& role_counts = counts[peer.role];
    ++role_counts.total;
    role_counts.failed += has_failed ? 1 : 0;
    role_counts.down += is_down ? 1 : 0;
    ++item;
  }
  Verdict verdict;
  for (const auto& [role, role_counts] : counts) {
    verdict.cut_off_mask |= make_cut_off_mask(role, role_counts.failed, role_counts.total);
    verdict.suspected_cut_off_mask |= make_cut_off_mask(role, role_counts.down, role_counts.total);
  }
  return verdict;
}

}  // namespace tracksplit
