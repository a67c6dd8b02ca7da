#include "simulation/simulated_cpu.h"

#include <algorithm>

namespace tracksplit {

void SimulatedCpu::set_quota(Duration time, std::optional<CpuQuota> quota) {
  quota_ = quota;
  slice_end_time_ = std::max<CpuTime>(end_time_, time);
  balance_ = {};
}

void SimulatedCpu::add_work(Duration time, CpuTime cost) {
  end_time_ = std::max<CpuTime>(end_time_, time);
  used_time_ += cost;
  if (!quota_) {
    end_time_ += cost;
    return;
  }
  const CpuQuota quota = *quota_;
  do {
    if (end_time_ >= slice_end_time_) start_time_slice(quota);
    const CpuTime step = std::min(cost, slice_end_time_ - end_time_);
    end_time_ += step;
    balance_ -= step;
    cost -= step;
  } while (cost > 0us);
}

void SimulatedCpu::start_time_slice(const CpuQuota& quota) {
  const auto scale = [](CpuTime time, double factor) { return std::chrono::round<CpuTime>(time * factor); };
  end_time_ = std::max(end_time_, slice_end_time_ - scale(balance_, 1 / quota.core_count));
  balance_ = std::min(balance_ + scale(end_time_ - slice_end_time_, quota.core_count),
                      scale(quota.period, quota.core_count));
  balance_ += scale(quota.time_slice, quota.core_count);
  slice_end_time_ = end_time_ + quota.time_slice;
}

}  // namespace tracksplit
