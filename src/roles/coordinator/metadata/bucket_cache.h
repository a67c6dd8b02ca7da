#pragma once

#include "adapters/directory/directory_view.h"

namespace tracksplit {

/// The nodes and blocks that registering nodes lack. After a failover or at a cold start, most of them lack
/// the same, so each answer is encoded once.
class BucketCache {
 public:
  explicit BucketCache(const DirectoryView& view) : view_(view) {}

  /// `update` has been applied to the view.
  void handle_update(const DirectoryUpdate& update);
  /// Returns the buckets in which `digest` differs from the view's.
  EncodedViewBuckets encode_missing_buckets(const ViewDigest& digest);

 private:
  const DirectoryView& view_;
  /// A part is empty until it is needed.
  ViewDigest digest_;
  /// By the masks of the nodes and the blocks.
  std::map<std::pair<uint64_t, uint64_t>, Bytes> answers_;
};

}  // namespace tracksplit
