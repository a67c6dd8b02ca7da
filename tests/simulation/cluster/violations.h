#pragma once

#include <spdlog/spdlog.h>

#include <string>
#include <vector>

namespace tracksplit {

struct Violation {
  /// A short constant such as "missing_unit".
  std::string kind;
  std::string detail;
};

/// The first violations of a run. Later ones are usually consequences.
class Violations {
 public:
  template <class... Arguments>
  void add(std::string_view kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violations_.size() == max_count) return;
    violations_.push_back({std::string(kind), fmt::format(format, std::forward<Arguments>(arguments)...)});
    spdlog::error("violation {}: {}", kind, violations_.back().detail);
  }
  const std::vector<Violation>& get_all() const { return violations_; }
  bool empty() const { return violations_.empty(); }

 private:
  static constexpr size_t max_count = 8;
  std::vector<Violation> violations_;
};

}  // namespace tracksplit
