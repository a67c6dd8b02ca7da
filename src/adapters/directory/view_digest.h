#pragma once

// Digests let a coordinator send a node only what it lacks, whichever coordinator or merger it has its view
// from. See ViewDigest.

#include "adapters/directory/directory_view.h"

namespace tracksplit {

std::vector<uint64_t> compute_node_digest(const DirectoryView& view);
std::vector<uint64_t> compute_block_digest(const DirectoryView& view);
/// Returns one bit for each bucket that differs; all of them if `other` is empty.
uint64_t compare_digests(const std::vector<uint64_t>& digest, const std::vector<uint64_t>& other);

ViewBuckets make_view_buckets(const DirectoryView& view, uint64_t node_mask, uint64_t block_mask);
/// Adds the changes to `update` that give `view` the content of `buckets`.
void add_bucket_changes(const DirectoryView& view, ViewBuckets buckets, DirectoryUpdate& update);

/// Summarizes the entries of `name`; zero if it has none.
uint64_t compute_name_digest(const DirectoryView& view, const std::string& name, bool includes_configs);
/// Returns the entries of `name`, the oldest first.
std::vector<ChannelEntry> copy_name_entries(const DirectoryView& view, const std::string& name,
                                            bool includes_configs);

}  // namespace tracksplit
