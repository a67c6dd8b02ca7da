#include "roles/edge/edge_topology.h"

#include <algorithm>

#include "base/core/checksum.h"
#include "roles/edge/edge_zones.h"

namespace tracksplit {
namespace {

/// The SplitMix64 finalizer: a bijection, so two edges never have equal scores.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace

const NodeEntry* EdgeTopology::find_ranked_edge(const std::string& channel_name, size_t rank) {
  if (!has_trees()) return nullptr;
  const Ranking ranking = rank_edges(channel_name, Order::viewers);
  return ranking.own_rank <= rank ? nullptr : directory_.find_node(ranking.edges[rank]);
}

const NodeEntry* EdgeTopology::find_parent(const std::string& channel_name) {
  if (!has_trees()) return nullptr;
  const Ranking ranking = rank_edges(channel_name, Order::bundles);
  if (ranking.own_rank == 0 || ranking.own_rank == ranking.edges.size() ||
      is_entry_edge(directory_, channel_name, ranking.edges))
    return nullptr;
  return directory_.find_node(ranking.edges[(ranking.own_rank - 1) / options_.relay_fanout]);
}

const NodeEntry* EdgeTopology::choose_child(const std::string& channel_name) {
  if (!has_trees()) return nullptr;
  const Ranking ranking = rank_edges(channel_name, Order::viewers);
  const size_t first_rank = ranking.own_rank * options_.relay_fanout + 1;
  if (first_rank >= ranking.edges.size()) return nullptr;
  const size_t child_count = std::min<size_t>(options_.relay_fanout, ranking.edges.size() - first_rank);
  return directory_.find_node(ranking.edges[first_rank + runtime_.generate_random() % child_count]);
}

const NodeEntry* EdgeTopology::choose_other_edge() {
  const std::vector<NodeId>& edges = get_edges();
  const auto self = std::ranges::find(edges, directory_.get_self_id());
  const size_t other_count = edges.size() - (self == edges.end() ? 0 : 1);
  if (other_count == 0) return nullptr;
  const auto chosen = edges.begin() + runtime_.generate_random() % other_count;
  return directory_.find_node(chosen < self ? *chosen : *(chosen + 1));
}

bool EdgeTopology::has_down_edge() const {
  return std::ranges::any_of(directory_.get_nodes(), [](const auto& item) {
    return item.second.role == Role::edge && item.second.state == NodeState::down;
  });
}

const NodeEntry* EdgeTopology::find_substitute(const std::string& channel_name) {
  if (!directory_.is_self_avoided()) return nullptr;
  return has_trees() ? find_ranked_edge(channel_name, 0) : choose_other_edge();
}

std::vector<std::string> EdgeTopology::choose_http_addresses(size_t max_count) {
  if (!http_addresses_) {
    http_addresses_.emplace();
    for (const NodeId id : get_edges()) {
      const std::string& address = directory_.find_node(id)->http_address;
      if (id != directory_.get_self_id() && !address.empty()) http_addresses_->push_back(address);
    }
  }
  std::vector<std::string> addresses(std::min(max_count, http_addresses_->size()));
  uint64_t index = runtime_.generate_random() / 2;
  for (std::string& address : addresses) address = (*http_addresses_)[index++ % http_addresses_->size()];
  return addresses;
}

const std::vector<NodeId>& EdgeTopology::get_edges() {
  if (!edges_) {
    edges_.emplace();
    avoided_count_ = 0;
    for (const auto& [id, node] : directory_.get_nodes()) {
      const bool only_exports = node.client_address.empty() && node.max_export_count != 0;
      if (node.role != Role::edge || node.state != NodeState::up || only_exports) continue;
      if (node.is_avoided) {
        ++avoided_count_;
      } else {
        edges_->push_back(id);
      }
    }
  }
  return *edges_;
}

EdgeTopology::Ranking EdgeTopology::rank_edges(const std::string& channel_name, Order order) {
  const uint64_t seed = mix_bits(
      compute_checksum({reinterpret_cast<const uint8_t*>(channel_name.data()), channel_name.size()}));
  Ranking ranking{.edges = get_edges()};
  std::ranges::sort(ranking.edges, std::greater(),
                    [seed](NodeId id) { return mix_bits(seed ^ to_integer(id)); });
  if (order == Order::viewers) promote_entry_edges(directory_, channel_name, ranking.edges);
  ranking.own_rank = std::ranges::find(ranking.edges, directory_.get_self_id()) - ranking.edges.begin();
  return ranking;
}

}  // namespace tracksplit
