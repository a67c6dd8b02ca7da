#pragma once

#include <map>
#include <set>

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Signs each version of the directory with a key that only coordinators have, so that a restore can tell a
/// node's copy from a forged one. Configurations are not covered, because each node holds different ones.
class ViewSigner {
 public:
  /// Without `key`, all signatures are empty and invalid.
  explicit ViewSigner(std::optional<std::string> key) : key_(std::move(key)) {}

  /// Identifies the key and the layout of the signed entries; empty without a key.
  const std::string& get_key_id() const { return key_id_; }
  /// Returns the signature of the directory after `update`, whose blocks are `blocks`. The first update must
  /// be a snapshot, and none may be omitted.
  std::string sign_update(const DirectoryUpdate& update, const std::set<AccessBlock>& blocks);
  bool has_valid_signature(const DirectoryUpdate& snapshot) const;

 private:
  std::string sign_message(std::string_view message) const;

  std::optional<std::string> key_;
  std::string key_id_ = sign_message("key id");
  /// A commit hashes only the entries that it changes.
  std::map<NodeId, std::string> node_digests_;
  std::map<ChannelId, std::string> channel_digests_;
  std::string block_digest_;
};

}  // namespace tracksplit
