#include "simulation/cluster/traffic_log.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "adapters/status/status_document.h"

namespace tracksplit {
namespace {

uint64_t to_megabits(uint64_t size) { return size * 8 / 1'000'000; }

std::string take_megabits(std::map<std::string, uint64_t>& sizes) {
  std::vector<std::string> parts;
  for (const auto& [name, size] : std::exchange(sizes, {})) {
    if (to_megabits(size) != 0) parts.push_back(fmt::format("{}:{}", name, to_megabits(size)));
  }
  return fmt::format("[{}]", fmt::join(parts, " "));
}

}  // namespace

void TrafficLog::operator()(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                            const Frame& frame) {
  const Duration time = simulation_.get_time();
  if (std::exchange(second_, time / 1s) != time / 1s) log_traffic();
  sizes_by_type_[std::to_string(frame.type)] += frame.body.size();
  sizes_by_sender_[sender.get_name()] += frame.body.size();
  const SimulatedNode* from = find_node(sender);
  const SimulatedNode* to = find_node(receiver);
  if (from == nullptr || to == nullptr) return;
  RoleTraffic& traffic = traffic_by_roles_[{from->role, to->role}];
  traffic.size += frame_header_size + frame.body.size();
  if (from->zone != to->zone) traffic.cross_zone_size += frame_header_size + frame.body.size();
  if (std::exchange(traffic.last_read_times[{from, to}], time) != time) ++traffic.read_count;
}

const SimulatedNode* TrafficLog::find_node(const SimulatedRuntime& host) {
  const auto [known, is_new] = nodes_.try_emplace(&host);
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (!is_new) break;
    if (&node.host == &host) known->second = &node;
  }
  return known->second;
}

void TrafficLog::log_traffic() {
  spdlog::info("traffic in Mbit: by_message_type={} by_sender={}", take_megabits(sizes_by_type_),
               take_megabits(sizes_by_sender_));
  std::vector<std::string> parts;
  for (const auto& [roles, traffic] : std::exchange(traffic_by_roles_, {})) {
    parts.push_back(fmt::format("{}>{}:{}/{}/{}/{}", get_role_name(roles.first), get_role_name(roles.second),
                                to_megabits(traffic.size), to_megabits(traffic.cross_zone_size),
                                traffic.last_read_times.size(), traffic.read_count));
  }
  spdlog::info("traffic by roles, as Mbit/cross_zone_Mbit/link_count/read_count: {}", fmt::join(parts, " "));
}

}  // namespace tracksplit
