#include "bench/status_counters.h"

#include <nlohmann/json.hpp>

namespace tracksplit::bench {

using nlohmann::json;

void CounterSum::update(const std::string& node_name, uint64_t value) {
  uint64_t& last_value = last_values_.try_emplace(node_name, value).first->second;
  // A counter that went down has restarted from zero.
  sum_ += value >= last_value ? value - last_value : value;
  last_value = value;
}

void CounterSum::update_from_zero(const std::string& node_name, uint64_t value) {
  last_values_.try_emplace(node_name, 0);
  update(node_name, value);
}

void StatusCounters::set_zone(const std::string& node_name, std::string zone) {
  const std::lock_guard lock(mutex_);
  zones_by_name_[node_name] = std::move(zone);
}

void StatusCounters::update(const std::vector<json>& statuses) {
  const std::lock_guard lock(mutex_);
  std::vector<const json*> new_statuses;
  for (const json& status : statuses) {
    if (!status.contains("counters")) continue;
    const std::string name = status.at("name");
    // Several threads query the nodes, and an older status would look like a restart.
    const int64_t time_us = status.value("/process/unix_time_us"_json_pointer, int64_t{0});
    if (time_us < status_times_us_[name]) continue;
    status_times_us_[name] = time_us;
    new_statuses.push_back(&status);
    json counters = status["counters"];
    if (status.contains("false_alarm_count")) counters["false_alarm_count"] = status["false_alarm_count"];
    stage_cpu_us_.update(name, counters.value("stage_cpu_us", uint64_t{0}));
    fenced_result_count_.update(name, counters.value("fenced_result_count", uint64_t{0}));
    for (const char* key : node_counter_names) {
      if (counters.contains(key)) totals_[key].update(name, counters[key]);
    }
    for (const json& row : status.value("late_frames", json::array()))
      late_frame_counts_[{row.at("hop"), row.at("node")}].update_from_zero(name, row.at("count"));
    if (const auto zone = zones_by_name_.find(name); zone != zones_by_name_.end())
      zones_by_id_[status.at("node_id")] = zone->second;
  }
  for (const json* status : new_statuses) {
    if (status->contains("links")) update_traffic(*status);
  }
}

void StatusCounters::update_traffic(const json& status) {
  const auto zone = zones_by_id_.find(status.at("node_id"));
  for (const json& link : status["links"]) {
    const auto peer_zone = zones_by_id_.find(link.at("peer_id"));
    if (zone == zones_by_id_.end() || peer_zone == zones_by_id_.end()) continue;
    const std::string link_name =
        fmt::format("{}/{}/{}", zone->first, peer_zone->first, link.at("link_id").get<uint64_t>());
    totals_[peer_bytes_name].update_from_zero(link_name, link.at("received_bytes"));
    totals_[cross_zone_bytes_name].update_from_zero(
        link_name, zone->second == peer_zone->second ? 0 : link.at("received_bytes").get<uint64_t>());
  }
}

void StatusCounters::fill_sample(UsageSample& sample) const {
  const std::lock_guard lock(mutex_);
  sample.stage_cpu_time = Duration(stage_cpu_us_.get_sum());
  sample.fenced_result_count = fenced_result_count_.get_sum();
  for (const auto& [key, sum] : totals_) sample.totals.counters[key] = sum.get_sum();
  for (const auto& [source, sum] : late_frame_counts_)
    sample.totals.late_frame_counts[source] = sum.get_sum();
}

}  // namespace tracksplit::bench
