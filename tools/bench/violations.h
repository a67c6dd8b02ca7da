#pragma once

#include <fmt/format.h>

#include <array>
#include <string>
#include <vector>

#include "base/core/identifiers.h"

namespace tracksplit::bench {

enum class Violation : uint8_t {
  skew,
  timestamp_regression,
  stale_epoch,
  wrong_pairing,
  missing_unit,
  duplicate_unit,
  unacked_unit,
  divergent_history,
  bad_checksum,
  undecodable_frame,
  unmarked_fallback,
  under_replicated_ack,
  late_resume,
  unexpected_refusal,
  stall,
  premature_end,
  needless_suspension,
  wrong_survivor,
  missing_cue,
  duplicate_cue,
  mistimed_cue,
};

inline constexpr std::array<std::string_view, 21> violation_names{"skew",
                                                                  "timestamp_regression",
                                                                  "stale_epoch",
                                                                  "wrong_pairing",
                                                                  "missing_unit",
                                                                  "duplicate_unit",
                                                                  "unacked_unit",
                                                                  "divergent_history",
                                                                  "bad_checksum",
                                                                  "undecodable_frame",
                                                                  "unmarked_fallback",
                                                                  "under_replicated_ack",
                                                                  "late_resume",
                                                                  "unexpected_refusal",
                                                                  "stall",
                                                                  "premature_end",
                                                                  "needless_suspension",
                                                                  "wrong_survivor",
                                                                  "missing_cue",
                                                                  "duplicate_cue",
                                                                  "mistimed_cue"};

/// Counts every violation and keeps the details of the first few of each kind.
struct ViolationLog {
  static constexpr size_t max_example_count = 3;

  /// Records `count` violations at `subject`, such as an output.
  template <class... Arguments>
  void add_many(Violation kind, uint64_t count, std::string_view subject,
                fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    counts[to_integer(kind)] += count;
    auto& details = examples[to_integer(kind)];
    if (count == 0 || details.size() >= max_example_count) return;
    details.push_back(
        fmt::format("{}: {}", subject, fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
  template <class... Arguments>
  void add(Violation kind, std::string_view subject, fmt::format_string<Arguments...> format,
           Arguments&&... arguments) {
    add_many(kind, 1, subject, format, std::forward<Arguments>(arguments)...);
  }

  void merge(const ViolationLog& other);
  uint64_t get_total_count() const;

  std::array<uint64_t, violation_names.size()> counts{};
  std::vector<std::vector<std::string>> examples{violation_names.size()};
};

}  // namespace tracksplit::bench
