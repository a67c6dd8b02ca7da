#include "roles/coordinator/exports/export_leases.h"

namespace tracksplit {
namespace {

constexpr Duration lease_timeout = 4 * export_report_interval;
/// After an election, the edges have this long to report their exports.
constexpr Duration adoption_time = 3 * export_report_interval;
/// A failing export stays for as long as it has failed, within these limits, so a failed store causes few
/// moves.
constexpr Duration min_move_delay = 3s;
constexpr Duration max_move_delay = 60s;
/// Each grant reads some seconds of old output from a merger.
constexpr size_t max_grant_count_per_update = 32;

}  // namespace

void ExportLeases::put_export(const ExportKey& key, const std::string& channel, const ExportTask& task) {
  Export& item = exports_[key];
  if (item.lease.key == key && item.lease.task == task) return;
  end_lease(item);
  item.lease = {key, item.lease.epoch, channel, task};
  item.status.state = ExportState::starting;
  item.failure_time.reset();
}

void ExportLeases::remove_export(const ExportKey& key) {
  if (auto item = exports_.extract(key)) end_lease(item.mapped());
}

void ExportLeases::handle_report(NodeId node, const ReportExports& report) {
  for (const ExportStatus& status : report.statuses) {
    const auto found = exports_.find(status.key);
    Export* item = found != exports_.end() ? &found->second : nullptr;
    if (item != nullptr && item->lease.epoch == 0) {
      item->holder = node;
      item->lease.epoch = status.epoch;
      // Its task may have changed since.
      changed_nodes_.insert(node);
      item->renewal_time = state_.now();
    } else if (item != nullptr && item->holder == node && item->lease.epoch == status.epoch) {
      handle_status(*item, status);
    } else {
      changed_nodes_.insert(node);
    }
  }
}

void ExportLeases::handle_status(Export& item, const ExportStatus& status) {
  item.renewal_time = state_.now();
  if (status.state == ExportState::starting) return;
  const RecordingSummary known = item.status.recording;
  item.status = status;
  // A holder that cannot read the index knows nothing of the recording.
  if (status.recording == RecordingSummary{}) item.status.recording = known;
  if (status.state == ExportState::fenced) {
    item.lease.epoch = std::max(item.lease.epoch, status.fencing_epoch);
    return end_lease(item);
  }
  if (status.state != ExportState::retrying) {
    item.failure_time.reset();
    item.is_failure_announced = false;
  } else if (!item.failure_time) {
    item.failure_time = state_.now();
    item.move_time = state_.now() + min_move_delay;
  }
}

void ExportLeases::end_lease(Export& item) {
  if (item.holder == NodeId::none) return;
  changed_nodes_.insert(item.holder);
  item.previous_holder = std::exchange(item.holder, NodeId::none);
}

void ExportLeases::update_leases() {
  std::vector<Export*> waiting;
  for (auto& [key, item] : exports_) {
    if (item.holder != NodeId::none &&
        (!state_.is_available(item.holder) || state_.now() - item.renewal_time > lease_timeout))
      end_lease(item);
    const bool is_move_due = item.failure_time && state_.now() >= item.move_time;
    if (item.holder == NodeId::none || is_move_due) waiting.push_back(&item);
  }
  if (!waiting.empty() && state_.now() >= Instant(adoption_time) && !state_.is_awaiting_nodes)
    grant_leases(waiting);
  send_assignments();
}

int64_t ExportLeases::count_free_slots() const {
  const std::map<NodeId, EdgeUsage> edges = list_edges();
  int64_t total = 0;
  int64_t largest = 0;
  for (const auto& [id, edge] : edges) {
    total += edge.node->max_export_count;
    largest = std::max<int64_t>(largest, edge.node->max_export_count);
  }
  return total - (edges.size() > 1 ? largest : 0) -
         std::ranges::count_if(exports_, [](const auto& item) { return item.second.is_live; });
}

std::map<NodeId, ExportLeases::EdgeUsage> ExportLeases::list_edges() const {
  std::map<NodeId, EdgeUsage> edges;
  for (const auto& [id, node] : state_.get_view().get_nodes()) {
    if (node.role == Role::edge && node.max_export_count != 0 && state_.is_available(id))
      edges[id].node = &node;
  }
  return edges;
}

ExportLeases::EdgeUsage* ExportLeases::choose_edge(std::map<NodeId, EdgeUsage>& edges,
                                                   const Export& item) const {
  const auto rank_edge = [&](const EdgeUsage& edge) {
    const NodeEntry& node = *edge.node;
    const NodeId last_holder = item.holder != NodeId::none ? item.holder : item.previous_holder;
    const bool serves_viewers = !node.client_address.empty();
    return std::tuple(state_.get_status(node.id).is_suspected, node.id == last_holder, serves_viewers,
                      node.is_avoided, static_cast<double>(edge.total_count) / node.max_export_count);
  };
  EdgeUsage* best = nullptr;
  for (auto& [id, edge] : edges) {
    // The work that a failed store leaves behind must not keep a live broadcast from its reservation.
    if ((item.is_live ? edge.live_count : edge.total_count) >= edge.node->max_export_count) continue;
    if (best == nullptr || rank_edge(edge) < rank_edge(*best)) best = &edge;
  }
  return best;
}

void ExportLeases::grant_leases(const std::vector<Export*>& waiting) {
  std::map<NodeId, EdgeUsage> edges = list_edges();
  const auto count_export = [&](const Export& item) {
    const auto edge = edges.find(item.holder);
    if (edge == edges.end()) return;
    ++edge->second.total_count;
    if (item.is_live) ++edge->second.live_count;
  };
  for (const auto& [key, item] : exports_) count_export(item);
  size_t grant_count = 0;
  for (Export* item : waiting) {
    if (item->failure_time)
      item->move_time =
          state_.now() + std::clamp(state_.now() - *item->failure_time, min_move_delay, max_move_delay);
    const EdgeUsage* edge = choose_edge(edges, *item);
    if (edge == nullptr || edge->node->id == item->holder) continue;
    end_lease(*item);
    item->holder = edge->node->id;
    // The Unix time usually exceeds the epochs of earlier coordinators. Otherwise the store names a higher
    // one.
    item->lease.epoch = std::max<uint64_t>(item->lease.epoch + 1, get_unix_time_() / 1us);
    item->renewal_time = state_.now();
    changed_nodes_.insert(item->holder);
    count_export(*item);
    if (++grant_count == max_grant_count_per_update) return;
  }
}

void ExportLeases::send_assignments() {
  if (changed_nodes_.empty()) return;
  std::map<NodeId, AssignExports> assignments;
  for (const NodeId node : std::exchange(changed_nodes_, {})) assignments[node] = {};
  for (const auto& [key, item] : exports_) {
    if (const auto assignment = assignments.find(item.holder); assignment != assignments.end())
      assignment->second.leases.push_back(item.lease);
  }
  for (const auto& [node, assignment] : assignments) send_(node, assignment);
}

}  // namespace tracksplit
