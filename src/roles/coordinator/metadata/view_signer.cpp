#include "roles/coordinator/metadata/view_signer.h"

#include <fmt/format.h>

#include "base/wire/codec.h"
#include "base/wire/frame_versions.h"

namespace tracksplit {

template <class Key, class Entry>
void ViewSigner::replace_digest(std::map<Key, Digest>& digests, const Key& key, std::string_view purpose,
                                const Entry* entry) {
  const auto toggle_digest = [this](const Digest& digest) {
    std::ranges::transform(combined_digest_, digest, combined_digest_.begin(), std::bit_xor<char>());
  };
  if (const auto previous = digests.extract(key)) toggle_digest(previous.mapped());
  if (entry == nullptr) return;
  Digest& digest = digests[key];
  signer_.sign_message(purpose, encode_to_bytes(*entry).as_text()).copy(digest.data(), digest.size());
  toggle_digest(digest);
}

std::string ViewSigner::sign_update(const DirectoryUpdate& update, const std::set<AccessBlock>& blocks) {
  if (!signer_.has_key()) return "";
  if (update.is_snapshot) {
    node_digests_.clear();
    channel_digests_.clear();
    block_digests_.clear();
    combined_digest_ = {};
  }
  for (const NodeId id : update.removed_nodes)
    replace_digest<NodeId, NodeEntry>(node_digests_, id, "", nullptr);
  for (const ChannelId id : update.removed_channels)
    replace_digest<ChannelId, ChannelEntry>(channel_digests_, id, "", nullptr);
  for (const NodeEntry& node : update.nodes) replace_digest(node_digests_, node.id, "node", &node);
  for (ChannelEntry channel : update.channels) {
    channel.config.reset();
    replace_digest(channel_digests_, channel.id, "channel", &channel);
  }
  for (const std::vector<AccessBlock>* changed_blocks : {&update.blocks, &update.removed_blocks}) {
    for (const AccessBlock& block : *changed_blocks)
      replace_digest(block_digests_, block, "block", blocks.contains(block) ? &block : nullptr);
  }
  return sign_message(fmt::format("{} {} {} {}", update.version.cluster_id, update.version.number,
                                  to_integer(update.next_channel_id),
                                  std::string_view(combined_digest_.data(), combined_digest_.size())));
}

bool ViewSigner::has_valid_signature(const DirectoryUpdate& snapshot) const {
  ViewSigner checker(std::nullopt);
  checker.signer_ = signer_;
  return signer_.matches_signature(
      snapshot.signature, checker.sign_update(snapshot, {snapshot.blocks.begin(), snapshot.blocks.end()}));
}

std::string ViewSigner::sign_message(std::string_view message) const {
  return signer_.sign_message("directory", fmt::format("{} {}", peer_protocol_version, message));
}

}  // namespace tracksplit
