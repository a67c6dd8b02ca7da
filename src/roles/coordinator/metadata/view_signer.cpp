#include "roles/coordinator/metadata/view_signer.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/core/check.h"
#include "base/wire/codec.h"
#include "base/wire/frame_versions.h"

namespace tracksplit {
namespace {

const uint8_t* get_bytes(std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); }

std::string compute_digest(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_bytes(text), text.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

}  // namespace

std::string ViewSigner::sign_update(const DirectoryUpdate& update, const std::set<AccessBlock>& blocks) {
  if (!key_) return "";
  if (update.is_snapshot) {
    node_digests_.clear();
    channel_digests_.clear();
  }
  for (const NodeId id : update.removed_nodes) node_digests_.erase(id);
  for (const ChannelId id : update.removed_channels) channel_digests_.erase(id);
  for (const NodeEntry& node : update.nodes)
    node_digests_[node.id] = compute_digest(encode_to_bytes(node).as_text());
  for (ChannelEntry channel : update.channels) {
    channel.config.reset();
    channel_digests_[channel.id] = compute_digest(encode_to_bytes(channel).as_text());
  }
  if (update.is_snapshot || !update.blocks.empty() || !update.removed_blocks.empty()) {
    std::string text;
    for (const AccessBlock& block : blocks)
      fmt::format_to(std::back_inserter(text), "{} {} {}", to_integer(block.kind), block.name.size(),
                     block.name);
    block_digest_ = compute_digest(text);
  }
  std::string message = fmt::format("{} {} {} {} {}", update.version.cluster_id, update.version.number,
                                    to_integer(update.next_channel_id), node_digests_.size(), block_digest_);
  for (const auto& [id, digest] : node_digests_) message += digest;
  for (const auto& [id, digest] : channel_digests_) message += digest;
  return sign_message(message);
}

bool ViewSigner::has_valid_signature(const DirectoryUpdate& snapshot) const {
  const std::string expected =
      ViewSigner(key_).sign_update(snapshot, {snapshot.blocks.begin(), snapshot.blocks.end()});
  return key_ && snapshot.signature.size() == expected.size() &&
         CRYPTO_memcmp(snapshot.signature.data(), expected.data(), expected.size()) == 0;
}

std::string ViewSigner::sign_message(std::string_view message) const {
  if (!key_) return "";
  // The key also signs tokens, whose text has no space.
  const std::string text = fmt::format("directory {} {}", peer_protocol_version, message);
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  TRACKSPLIT_CHECK(HMAC(EVP_sha256(), key_->data(), static_cast<int>(key_->size()), get_bytes(text),
                        text.size(), reinterpret_cast<uint8_t*>(signature.data()), nullptr) != nullptr);
  return signature;
}

}  // namespace tracksplit
