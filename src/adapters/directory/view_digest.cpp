#include "adapters/directory/view_digest.h"

#include "adapters/directory/routes.h"
#include "base/core/hash.h"
#include "base/wire/codec.h"

namespace tracksplit {
namespace {

static_assert(ViewDigest::bucket_count == 64, "a mask is a uint64_t");

uint64_t hash_block(const AccessBlock& block) {
  return combine_keys(hash_text(block.name), to_integer(block.kind));
}

size_t get_bucket(NodeId id) { return combine_keys(to_integer(id), 0) % ViewDigest::bucket_count; }
size_t get_bucket(const AccessBlock& block) { return hash_block(block) % ViewDigest::bucket_count; }

template <class Key>
bool is_in_mask(uint64_t mask, const Key& key) {
  return (mask >> get_bucket(key) & 1) != 0;
}

}  // namespace

std::vector<uint64_t> compute_node_digest(const DirectoryView& view) {
  std::vector<uint64_t> digest(ViewDigest::bucket_count);
  for (const auto& [id, node] : view.get_nodes())
    digest[get_bucket(id)] ^= combine_keys(hash_text(encode_to_bytes(node).as_text()), to_integer(id));
  return digest;
}

std::vector<uint64_t> compute_block_digest(const DirectoryView& view) {
  std::vector<uint64_t> digest(ViewDigest::bucket_count);
  for (const AccessBlock& block : view.get_blocks())
    digest[get_bucket(block)] ^= combine_keys(hash_block(block), hash_text(block.value));
  return digest;
}

uint64_t compare_digests(const std::vector<uint64_t>& digest, const std::vector<uint64_t>& other) {
  uint64_t mask = 0;
  for (size_t index = 0; index < digest.size(); ++index) {
    if (index >= other.size() || digest[index] != other[index]) mask |= uint64_t{1} << index;
  }
  return mask;
}

ViewBuckets make_view_buckets(const DirectoryView& view, uint64_t node_mask, uint64_t block_mask) {
  ViewBuckets buckets{node_mask, block_mask};
  for (const auto& [id, node] : view.get_nodes()) {
    if (is_in_mask(node_mask, id)) buckets.nodes.push_back(node);
  }
  if (block_mask == 0) return buckets;
  for (const AccessBlock& block : view.get_blocks()) {
    if (is_in_mask(block_mask, block)) buckets.blocks.push_back(block);
  }
  return buckets;
}

// The entries of `buckets` are in the order of the view's containers.
void add_bucket_changes(const DirectoryView& view, ViewBuckets buckets, DirectoryUpdate& update) {
  for (const auto& [id, node] : view.get_nodes()) {
    if (is_in_mask(buckets.node_mask, id) &&
        !std::ranges::binary_search(buckets.nodes, id, {}, &NodeEntry::id))
      update.removed_nodes.push_back(id);
  }
  std::ranges::move(buckets.nodes, std::back_inserter(update.nodes));
  for (const AccessBlock& block : view.get_blocks()) {
    if (is_in_mask(buckets.block_mask, block) &&
        !std::binary_search(buckets.blocks.begin(), buckets.blocks.end(), block))
      update.removed_blocks.push_back(block);
  }
  std::ranges::move(buckets.blocks, std::back_inserter(update.blocks));
}

uint64_t compute_name_digest(const DirectoryView& view, const std::string& name, bool includes_configs) {
  uint64_t digest = 0;
  for (const ChannelId id : view.list_incarnations(name)) {
    const ChannelEntry& entry = *view.find_channel(id);
    digest = combine_keys(combine_keys(digest, to_integer(id)), entry.revision);
    if (includes_configs && entry.config) digest = combine_keys(digest, entry.config->revision);
  }
  return digest;
}

std::vector<ChannelEntry> copy_name_entries(const DirectoryView& view, const std::string& name,
                                            bool includes_configs) {
  std::vector<ChannelEntry> entries;
  for (const ChannelId id : view.list_incarnations(name)) {
    ChannelEntry& entry = entries.emplace_back(*view.find_channel(id));
    if (!includes_configs) entry.config.reset();
  }
  return entries;
}

}  // namespace tracksplit
