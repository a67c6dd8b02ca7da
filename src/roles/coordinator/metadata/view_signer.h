#pragma once

#include <array>
#include <map>
#include <set>

#include "protocol/peer/control_messages.h"
#include "roles/coordinator/metadata/record_signer.h"

namespace tracksplit {

/// Signs each version of the directory, so that a restore can tell a node's copy from a forged one.
/// Configurations are not covered, because each node holds different ones.
///
/// The signature covers the exclusive or of a keyed digest of each entry, so a commit costs only as much as
/// it changes. No digest is ever published, so nobody without the key can find entries that cancel out.
class ViewSigner {
 public:
  /// Without `key`, all signatures are empty and invalid.
  explicit ViewSigner(std::optional<std::string> key) : signer_(std::move(key)) {}

  /// Identifies the key and the layout of the signed entries; empty without a key.
  const std::string& get_key_id() const { return key_id_; }
  const RecordSigner& get_record_signer() const { return signer_; }
  /// Returns the signature of the directory after `update`, whose blocks are `blocks`. The first update must
  /// be a snapshot, and none may be omitted.
  std::string sign_update(const DirectoryUpdate& update, const std::set<AccessBlock>& blocks);
  bool has_valid_signature(const DirectoryUpdate& snapshot) const;

 private:
  using Digest = std::array<char, 32>;

  std::string sign_message(std::string_view message) const;
  /// Null removes the entry.
  template <class Key, class Entry>
  void replace_digest(std::map<Key, Digest>& digests, const Key& key, std::string_view purpose,
                      const Entry* entry);

  RecordSigner signer_;
  std::string key_id_ = sign_message("key id");
  std::map<NodeId, Digest> node_digests_;
  std::map<ChannelId, Digest> channel_digests_;
  std::map<AccessBlock, Digest> block_digests_;
  Digest combined_digest_{};
};

}  // namespace tracksplit
