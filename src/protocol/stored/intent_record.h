#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tracksplit {

/// What an operator has last decided about one key. Of two records for a key, the newer one wins.
struct IntentRecord {
  static constexpr size_t base_field_count = 4;
  /// "<kind>/<name>", such as "show/news".
  std::string key;
  /// Unix microseconds, raised above every timestamp that the writer has seen.
  uint64_t timestamp = 0;
  /// Empty for a tombstone, which keeps an older copy from bringing the value back.
  std::optional<std::string> value;
  /// Of the other fields. Only coordinators can check it.
  std::string signature;

  bool operator==(const IntentRecord&) const = default;
};

}  // namespace tracksplit
