#pragma once

#include <mutex>

#include "bench/run_record.h"

namespace tracksplit::bench {

/// Sums the increases of one counter over nodes that come, go and restart.
class CounterSum {
 public:
  /// The first value of a node is its baseline.
  void update(const std::string& node_name, uint64_t value);
  /// For a counter that started during the run, and so from zero.
  void update_from_zero(const std::string& node_name, uint64_t value);
  uint64_t get_sum() const { return sum_; }

 private:
  std::map<std::string, uint64_t> last_values_;
  uint64_t sum_ = 0;
};

/// The counters that the report takes from node status. Thread-safe.
class StatusCounters {
 public:
  /// The traffic of a node counts only once its zone and that of its peer are known.
  void set_zone(const std::string& node_name, std::string zone);
  /// Skips the null status of a node that did not answer.
  void update(const std::vector<nlohmann::json>& statuses);
  void fill_sample(UsageSample& sample) const;

 private:
  void update_traffic(const nlohmann::json& status);

  mutable std::mutex mutex_;
  CounterSum stage_cpu_us_;
  CounterSum fenced_result_count_;
  std::map<std::string, CounterSum> totals_;
  std::map<DelaySource, CounterSum> late_frame_counts_;
  std::map<std::string, int64_t> status_times_us_;
  std::map<std::string, std::string> zones_by_name_;
  std::map<uint64_t, std::string> zones_by_id_;
};

}  // namespace tracksplit::bench
