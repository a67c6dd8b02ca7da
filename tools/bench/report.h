#pragma once

#include <iosfwd>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/core/time.h"

namespace tracksplit::bench {

class RunPlan;
struct RunRecord;

inline double to_milliseconds(Duration duration) { return duration / 1.0ms; }

/// Returns the report of docs/operating/benchmarking.md. Its `passed` is the verdict, which disregards the
/// scenario's limits unless `applies_expectations`.
nlohmann::ordered_json make_report(const RunPlan& plan, const RunRecord& record, bool applies_expectations);

/// Prints the violations, failures and limits of `report`, and its headline figures as the last line.
void print_report_summary(const nlohmann::ordered_json& report, std::ostream& output);

enum class ReportEntry : uint8_t { none, number, container };

/// Returns what reports have at the JSON pointer `pointer`.
ReportEntry find_report_entry(const std::string& pointer);

}  // namespace tracksplit::bench
