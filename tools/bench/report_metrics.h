#pragma once

// How the report writes its figures.

#include <nlohmann/json.hpp>

#include "bench/histogram.h"
#include "bench/report.h"

namespace tracksplit::bench {

using Json = nlohmann::ordered_json;

inline Json to_metric(Duration value) { return to_milliseconds(value); }
inline Json to_metric(uint64_t value) { return value; }
inline Json to_metric(double value) { return value; }
template <class Value>
Json to_metric(const std::optional<Value>& value) {
  return value ? to_metric(*value) : Json();
}

inline Json get_percentile(const Histogram& histogram, double quantile) {
  return to_metric(histogram.get_percentile(quantile));
}
inline double round_metric(double value) { return std::round(value * 1000) / 1000; }

inline Json divide(double dividend, std::optional<double> divisor) {
  return divisor > 0 ? Json(dividend / *divisor) : Json();
}

}  // namespace tracksplit::bench
