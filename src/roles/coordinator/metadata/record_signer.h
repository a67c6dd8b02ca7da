#pragma once

#include <optional>
#include <string>

namespace tracksplit {

/// Signs with a key that only coordinators have, so that they can tell a node's copy from a forged one.
class RecordSigner {
 public:
  /// Without `key`, all signatures are empty and invalid.
  explicit RecordSigner(std::optional<std::string> key = std::nullopt) : key_(std::move(key)) {}

  bool has_key() const { return key_.has_value(); }
  /// Identifies the key without revealing it; empty without a key.
  const std::string& get_key_id() const { return key_id_; }
  /// A signature is valid only for its `purpose`, which is one word.
  std::string sign_message(std::string_view purpose, std::string_view message) const;
  /// Compares in constant time.
  bool matches_signature(std::string_view actual, std::string_view expected) const;

 private:
  std::optional<std::string> key_;
  std::string key_id_ = sign_message("key", "id").substr(0, 8);
};

}  // namespace tracksplit
