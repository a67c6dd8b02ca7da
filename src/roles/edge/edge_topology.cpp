#include "roles/edge/edge_topology.h"

#include <algorithm>
#include <ranges>

#include "base/core/checksum.h"
#include "base/core/hash.h"

namespace tracksplit {
namespace {

/// Returns a function from an edge to its score. Two edges never have equal scores.
auto make_score_function(const std::string& channel_name) {
  const uint64_t seed = combine_keys(
      compute_checksum({reinterpret_cast<const uint8_t*>(channel_name.data()), channel_name.size()}), 0);
  return [seed](NodeId edge) { return combine_keys(seed, to_integer(edge)); };
}

}  // namespace

bool EdgeTopology::has_trees() {
  if (get_edges().empty()) return false;
  return options_.max_direct_edge_count == 0 ? layout_.needs_steering()
                                             : layout_.get_edge_count() > options_.max_direct_edge_count;
}

const NodeEntry* EdgeTopology::find_ranked_edge(const std::string& channel_name, size_t rank) {
  if (!has_trees()) return nullptr;
  const std::vector<NodeId> edges = list_entry_edges(channel_name);
  const size_t own_rank = std::ranges::find(edges, directory_.get_self_id()) - edges.begin();
  return own_rank <= rank ? nullptr : directory_.find_node(edges[rank]);
}

const NodeEntry* EdgeTopology::find_failover_edge(const std::string& channel_name) {
  if (!has_trees()) return nullptr;
  const NodeEntry* best = nullptr;
  for (const NodeId edge : list_entry_edges(channel_name)) {
    if (edge != directory_.get_self_id() && (best == nullptr || best->zone == options_.node.zone))
      best = directory_.find_node(edge);
  }
  return best;
}

const NodeEntry* EdgeTopology::find_parent(const std::string& channel_name) {
  if (!has_trees()) return nullptr;
  const Tree tree = build_own_tree(channel_name);
  if (tree.own_rank == 0) return nullptr;
  return directory_.find_node(tree.edges[(tree.own_rank - 1) / options_.relay_fanout]);
}

bool EdgeTopology::outranks_self(NodeId edge, const std::string& channel_name) const {
  const auto get_score = make_score_function(channel_name);
  return get_score(edge) > get_score(directory_.get_self_id());
}

const NodeEntry* EdgeTopology::choose_child(const std::string& channel_name) {
  if (!has_trees()) return nullptr;
  const Tree tree = build_own_tree(channel_name);
  std::vector<NodeId> children;
  children.reserve(tree.other_trees.size() + std::min<size_t>(options_.relay_fanout, tree.edges.size()));
  for (const std::vector<NodeId>& other : tree.other_trees) children.push_back(other.front());
  const size_t first_rank = tree.own_rank * options_.relay_fanout + 1;
  for (size_t rank = first_rank; rank < std::min(first_rank + options_.relay_fanout, tree.edges.size());
       ++rank)
    children.push_back(tree.edges[rank]);
  if (children.empty()) return nullptr;
  // In turn, so that each child gets an equal share of even a few viewers.
  return directory_.find_node(children[chosen_child_count_++ % children.size()]);
}

const NodeEntry* EdgeTopology::find_descendant(const std::string& channel_name, size_t index) {
  if (!has_trees()) return nullptr;
  const Tree tree = build_own_tree(channel_name);
  std::vector<NodeId> edges;
  const size_t fanout = options_.relay_fanout;
  for (size_t first = tree.own_rank * fanout + 1, count = fanout; first < tree.edges.size();
       first = first * fanout + 1, count *= fanout) {
    std::ranges::copy(tree.edges | std::views::drop(first) | std::views::take(count),
                      std::back_inserter(edges));
  }
  for (const std::vector<NodeId>& other : tree.other_trees)
    edges.insert(edges.end(), other.begin(), other.end());
  return edges.empty() ? nullptr : directory_.find_node(edges[index % edges.size()]);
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
    layout_ = ZoneLayout(directory_.get_nodes());
    for (const auto& [id, node] : directory_.get_nodes()) {
      if (node.role == Role::edge && ZoneLayout::is_usable(node)) edges_->push_back(id);
    }
  }
  return *edges_;
}

std::vector<NodeId> EdgeTopology::list_entry_edges(const std::string& channel_name) {
  const std::vector<NodeId>& edges = get_edges();
  const ChannelEntry* channel = directory_.find_channel_by_name(channel_name);
  std::vector<NodeId> entry_edges;
  const NodeEntry* leader = nullptr;
  if (channel != nullptr) {
    std::ranges::copy_if(channel->entry_edges, std::back_inserter(entry_edges),
                         [&](NodeId edge) { return std::ranges::binary_search(edges, edge); });
    if (!channel->replicas.empty()) leader = directory_.find_node(channel->replicas.front());
  }
  const auto get_score = make_score_function(channel_name);
  const auto get_zone = [&](NodeId edge) -> const std::string& { return directory_.find_node(edge)->zone; };
  if (entry_edges.empty()) {
    const bool is_local = leader != nullptr && layout_.has_zone_share(Role::edge, leader->zone);
    entry_edges.push_back(std::ranges::max(edges, {}, [&](NodeId edge) {
      return std::pair(is_local && get_zone(edge) == leader->zone, get_score(edge));
    }));
  }
  if (const NodeId first = entry_edges.front(); entry_edges.size() == 1 && edges.size() > 1) {
    // The loss of one zone leaves one of the two.
    entry_edges.push_back(std::ranges::max(edges, {}, [&](NodeId edge) {
      return std::tuple(edge != first, get_zone(edge) != get_zone(first), get_score(edge));
    }));
  }
  return entry_edges;
}

EdgeTopology::Tree EdgeTopology::build_own_tree(const std::string& channel_name) {
  const NodeId self = directory_.get_self_id();
  std::vector<NodeId> edges = get_edges();
  if (!std::ranges::binary_search(edges, self)) return {};
  const std::vector<NodeId> entry_edges = list_entry_edges(channel_name);
  const auto get_score = make_score_function(channel_name);
  std::ranges::sort(edges, {}, [&](NodeId edge) {
    return std::pair(std::ranges::find(entry_edges, edge) - entry_edges.begin(), ~get_score(edge));
  });
  std::vector<std::string_view> zones;
  const auto add_zone = [&](NodeId id) {
    if (const NodeEntry* node = directory_.find_node(id)) zones.emplace_back(node->zone);
  };
  std::ranges::for_each(entry_edges, add_zone);
  if (const ChannelEntry* channel = directory_.find_channel_by_name(channel_name))
    std::ranges::for_each(channel->replicas, add_zone);
  const auto get_tree_index = [&](NodeId edge) -> size_t {
    return std::ranges::find(zones, directory_.find_node(edge)->zone) - zones.begin();
  };

  std::vector<std::vector<NodeId>> trees(zones.size() + 1);
  for (const NodeId edge : edges) trees[get_tree_index(edge)].push_back(edge);
  Tree tree{.edges = std::exchange(trees[get_tree_index(self)], {})};
  tree.own_rank = std::ranges::find(tree.edges, self) - tree.edges.begin();
  for (std::vector<NodeId>& other : trees) {
    if (self == entry_edges.front() && !other.empty()) tree.other_trees.push_back(std::move(other));
  }
  return tree;
}

}  // namespace tracksplit
