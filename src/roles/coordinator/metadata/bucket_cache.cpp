#include "roles/coordinator/metadata/bucket_cache.h"

#include "adapters/directory/view_digest.h"
#include "base/wire/codec.h"

namespace tracksplit {
namespace {

constexpr size_t max_answer_count = 16;

}  // namespace

void BucketCache::handle_update(const DirectoryUpdate& update) {
  if (!update.nodes.empty() || !update.removed_nodes.empty()) digest_.nodes.clear();
  if (!update.blocks.empty() || !update.removed_blocks.empty()) digest_.blocks.clear();
  if (digest_.nodes.empty() || digest_.blocks.empty()) answers_.clear();
}

EncodedViewBuckets BucketCache::encode_missing_buckets(const ViewDigest& digest) {
  if (digest_.nodes.empty()) digest_.nodes = compute_node_digest(view_);
  if (digest_.blocks.empty()) digest_.blocks = compute_block_digest(view_);
  const std::pair masks{compare_digests(digest_.nodes, digest.nodes),
                        compare_digests(digest_.blocks, digest.blocks)};
  if (answers_.size() >= max_answer_count && !answers_.contains(masks)) answers_.clear();
  Bytes& answer = answers_[masks];
  if (answer.empty()) answer = encode_to_bytes(make_view_buckets(view_, masks.first, masks.second));
  return {{answer}};
}

}  // namespace tracksplit
