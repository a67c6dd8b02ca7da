#pragma once

#include <algorithm>

#include "bench/channel_model.h"

namespace tracksplit::bench {

/// One occurrence of a FaultSpec.
struct PlannedFault {
  const ScenarioFault* spec = nullptr;
  Duration start{};
  /// Effects up to this time are attributed to the fault: the start of the next fault that is not
  /// simultaneous.
  Duration attribution_end = unbounded_time;
  /// Fixes the random choice of targets.
  uint64_t seed = 0;
  /// The targets of a publisher fault.
  std::vector<uint32_t> channels;
};

/// A scenario expanded into individual channels and faults. It depends on nothing but the scenario.
class RunPlan {
 public:
  explicit RunPlan(Scenario source_scenario);
  RunPlan(const RunPlan&) = delete;
  RunPlan& operator=(const RunPlan&) = delete;

  /// Calls `visit` with the index of each fault to which an effect at `time` is attributed.
  template <class Visitor>
  void visit_faults_at(Duration time, Visitor visit) const {
    auto fault = std::ranges::upper_bound(faults, time, {}, &PlannedFault::start);
    while (fault != faults.begin() && time < (--fault)->attribution_end) visit(fault - faults.begin());
  }

  /// The period of the viewer count samples.
  Duration get_sample_interval() const { return std::max<Duration>(100ms, scenario.duration / 1000); }

  const Scenario scenario;
  std::vector<ChannelModel> channels;
  /// In order of start time.
  std::vector<PlannedFault> faults;

 private:
  void select_publishers(PlannedFault& fault);
};

/// Returns the start time of member `index` of a group whose starts are spread evenly over its ramp.
template <class Group>
Duration get_ramp_time(const Group& group, uint64_t index) {
  return group.start +
         Duration(static_cast<int64_t>(static_cast<double>(index) / group.count * group.ramp.count()));
}

}  // namespace tracksplit::bench
