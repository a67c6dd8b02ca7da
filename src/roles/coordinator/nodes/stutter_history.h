#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// A node's health score: the share of the last 30 s in which it held up its messages.
class StutterHistory {
 public:
  void add_report(const NodeLoad& load) {
    const float share = std::max(load.paused_share, load.late_echo_share);
    // The comparison also drops NaN.
    shares_[report_count_++ % shares_.size()] = share > 0 ? std::min(share, 1.0F) : 0;
    auto sorted = shares_;
    auto* const end = sorted.end() - ignored_report_count;
    std::nth_element(sorted.begin(), end, sorted.end());
    share_ = std::accumulate(sorted.begin(), end, 0.0F) / static_cast<float>(sorted.size());
  }
  float get_share() const { return share_; }
  /// The share of the worst second. A stutter that has just begun is only a small share of 30 s.
  float compute_peak_share() const {
    constexpr size_t window_size = 1s / load_report_interval;
    float peak_sum = 0;
    for (size_t first = 0; first + window_size <= shares_.size(); ++first) {
      float sum = 0;
      for (size_t index = first; index < first + window_size; ++index)
        sum += shares_[(report_count_ + index) % shares_.size()];
      peak_sum = std::max(peak_sum, sum);
    }
    return peak_sum / window_size;
  }
  /// Until then, the share is a lower bound.
  bool is_complete() const { return report_count_ >= shares_.size(); }

 private:
  /// The worst reports do not count, because a single incident does not predict the next.
  static constexpr size_t ignored_report_count = 3;

  std::array<float, 30s / load_report_interval> shares_{};
  size_t report_count_ = 0;
  float share_ = 0;
};

}  // namespace tracksplit
