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
  /// Of the fields above. Only coordinators can check it.
  std::string signature;
  /// CommitId::number of the commit that has written it to this store. It is not signed.
  uint64_t commit_number = 0;

  bool operator==(const IntentRecord&) const = default;
};

}  // namespace tracksplit
