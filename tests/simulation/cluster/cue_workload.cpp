#include "simulation/cluster/cue_workload.h"

#include <spdlog/spdlog.h>

namespace tracksplit {
namespace {

std::vector<std::string> list_coordinator_addresses(SimulatedCluster& cluster) {
  std::vector<std::string> addresses;
  for (const SimulatedNode* node : cluster.list_nodes(Role::coordinator))
    addresses.push_back(node->get_peer_address());
  return addresses;
}

}  // namespace

CueWorkload::CueWorkload(Simulation& simulation, SimulatedCluster& cluster, const std::string& channel_name,
                         Duration interval, Violations& violations)
    : simulation_(simulation),
      channel_name_(channel_name),
      interval_(interval),
      checker_([this, &violations](bench::Violation kind, const std::string& detail) {
        violations.add(std::string(bench::violation_names.at(to_integer(kind))), "name={} {}", channel_name_,
                       detail);
      }),
      client_(simulation.add_host(channel_name + ".operator"), list_coordinator_addresses(cluster)) {}

void CueWorkload::send_due_cue(Publisher& publisher, const Unit& unit) {
  if (unit.source != Source::video || simulation_.get_time() < next_time_) return;
  next_time_ = simulation_.get_time() + interval_;
  const uint64_t id = ++cue_count_;
  const std::string data = fmt::format(R"({{"number":{}}})", id);
  if (id % 2 == 0) {
    // A full queue refuses the cue, which is then not expected at any viewer.
    std::ignore = publisher.publish_cue({id, unit.timestamp, CueKind::cue_point, data});
    return;
  }
  const SubmitCue request{.channel = channel_name_, .id = id, .data = data, .delay = id % 3 == 0 ? 2s : 0s};
  submit_cue(request);
  if (id % 5 == 0) simulation_.schedule(1500ms, [this, request] { submit_cue(request); });
}

void CueWorkload::submit_cue(const SubmitCue& request) {
  client_.submit_cue(request, [this, request](const AdminResult& result) {
    spdlog::debug("cue id={:x} of {}: {}", request.id, channel_name_, result.body.dump());
    if (result.outcome != AdminOutcome::ok) return;
    const SourceTime timestamp(Duration(result.body.at("at_us").get<int64_t>()));
    checker_.record_confirmation({request.id, timestamp, CueKind::json, request.data});
  });
}

}  // namespace tracksplit
