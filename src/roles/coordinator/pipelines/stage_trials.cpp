#include "roles/coordinator/pipelines/stage_trials.h"

#include <fmt/format.h>

#include "roles/coordinator/admission/admission.h"

namespace tracksplit {
namespace {

/// Below the time for which an operator's client waits.
constexpr Duration check_timeout = 45s;

}  // namespace

void StageTrials::start_trial(const Trial& trial, const ResultHandler& on_result) {
  std::vector<std::pair<NodeId, CheckStage>> requests;
  for (const CheckStage& check : trial.checks) {
    const std::vector<NodeId> nodes = choose_processors(check.track.source, trial.max_node_count);
    if (nodes.empty() && trial.needs_processor) {
      return on_result(
          {AdminOutcome::unavailable, fmt::format("no {} processor is running to check stage {:?}",
                                                  get_pool_name(check.track.source), check.track.name)});
    }
    for (const NodeId node : nodes) requests.emplace_back(node, check);
  }
  if (requests.empty()) return on_result({});
  // The first failure or the last success decides.
  const auto handle_result = [on_result, remaining_count =
                                             std::make_shared<size_t>(requests.size())](AdminReply result) {
    if (*remaining_count == 0) return;
    *remaining_count = result.outcome == AdminOutcome::ok ? *remaining_count - 1 : 0;
    if (*remaining_count == 0) on_result(std::move(result));
  };
  for (auto& [node, check] : requests) {
    check.serial = ++last_serial_;
    pending_checks_[check.serial] = {node, state_.now() + check_timeout, handle_result};
    send_check_(node, check);
  }
}

void StageTrials::handle_reply(NodeId node, const CheckStageReply& reply) {
  const auto check = pending_checks_.find(reply.serial);
  if (check == pending_checks_.end() || check->second.node != node) return;
  finish_check(reply.serial,
               reply.verdict == StageVerdict::accepted   ? AdminOutcome::ok
               : reply.verdict == StageVerdict::rejected ? AdminOutcome::invalid_request
                                                         : AdminOutcome::capacity_exhausted,
               reply.cause);
}

void StageTrials::check_timeouts() {
  std::vector<uint64_t> serials;
  for (const auto& [serial, check] : pending_checks_) {
    if (!state_.is_available(check.node) || state_.now() >= check.deadline) serials.push_back(serial);
  }
  for (const uint64_t serial : serials)
    finish_check(serial, AdminOutcome::unavailable, "no answer to the check of a stage; nothing is stored");
}

std::vector<NodeId> StageTrials::choose_processors(Source pool, size_t max_count) {
  std::vector<NodeId> nodes;
  for (const NodeEntry* node : list_processors(state_, pool, NodeState::up)) {
    if (state_.is_available(node->id) && !state_.get_status(node->id).is_suspected) nodes.push_back(node->id);
  }
  if (nodes.size() <= max_count) return nodes;
  std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(turn_count_++ % nodes.size()));
  nodes.resize(max_count);
  return nodes;
}

void StageTrials::finish_check(uint64_t serial, AdminOutcome outcome, const std::string& cause) {
  const auto check = pending_checks_.extract(serial);
  const NodeEntry* node = state_.get_view().find_node(check.mapped().node);
  check.mapped().on_result(
      {outcome, fmt::format("processor {:?}: {}", node != nullptr ? node->name : "", cause)});
}

}  // namespace tracksplit
