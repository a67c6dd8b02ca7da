#include "bench/histogram.h"

#include <cmath>
#include <numeric>

namespace tracksplit::bench {

void Histogram::merge(const Histogram& other) {
  bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
  for (size_t index = 0; index < other.bucket_counts.size(); ++index) {
    bucket_counts[index] += other.bucket_counts[index];
  }
  maximum = std::max(maximum, other.maximum);
}

void Histogram::subtract(const Histogram& part) {
  for (size_t index = 0; index < part.bucket_counts.size(); ++index)
    bucket_counts.at(index) -= part.bucket_counts[index];
}

uint64_t Histogram::get_sample_count() const {
  return std::accumulate(bucket_counts.begin(), bucket_counts.end(), uint64_t{0});
}

std::optional<Duration> Histogram::get_percentile(double quantile) const {
  const auto rank = std::max<uint64_t>(1, static_cast<uint64_t>(std::ceil(quantile * get_sample_count())));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    cumulative_count += bucket_counts[index];
    if (cumulative_count < rank) continue;
    const size_t shift = std::max<size_t>(index >> precision_bits, 1) - 1;
    const auto end_tick = static_cast<int64_t>((index - (shift << precision_bits) + 1) << shift);
    return std::min(maximum, end_tick * resolution);
  }
  return std::nullopt;
}

}  // namespace tracksplit::bench
