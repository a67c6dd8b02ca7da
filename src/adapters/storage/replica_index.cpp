#include "adapters/storage/replica_index.h"

#include <algorithm>

#include "base/core/check.h"

namespace tracksplit::storage {

void SegmentTable::set_open_times(Instant now) {
  for (Segment& segment : segments_) segment.open_time = now;
}

void SegmentTable::remove_oldest_segment() {
  obsolete_size_ -= segments_.front().obsolete_size;
  segments_.pop_front();
}

void SegmentTable::add_live_size(LogAddress address, int64_t size_change) {
  Segment& segment = find_segment(address);
  segment.live_size += size_change;
  live_size_ += size_change;
  if (size_change >= 0) return;
  segment.obsolete_size -= size_change;
  obsolete_size_ -= size_change;
}

SegmentTable::Segment& SegmentTable::find_segment(LogAddress address) {
  const SegmentSequence sequence = get_sequence(address);
  if (segments_.back().id.sequence == sequence) return segments_.back();
  const auto found = std::ranges::partition_point(
      segments_, [&](const Segment& segment) { return segment.id.sequence < sequence; });
  TRACKSPLIT_CHECK(found != segments_.end() && found->id.sequence == sequence);
  return *found;
}

ReplicaIndex::~ReplicaIndex() {
  for (const Extent& extent : extents_) segments_.add_live_size(extent.last_record, -int64_t{extent.size});
  if (descriptor_address_ != 0) segments_.add_live_size(descriptor_address_, -descriptor_size_);
}

void ReplicaIndex::apply_descriptor(LogAddress address, const RecordHeader& header,
                                    ReplicaDescriptor descriptor) {
  if (descriptor_address_ != 0) segments_.add_live_size(descriptor_address_, -descriptor_size_);
  descriptor_ = std::move(descriptor);
  descriptor_address_ = last_record_ = address;
  descriptor_size_ = sizeof header + header.body_size;
  segments_.add_live_size(address, descriptor_size_);

  truncate(std::max(LogIndex{header.first_index}, get_base_index() + 1));
  while (!extents_.empty() && extents_.front().get_end_index() <= get_expired_index() + 1) {
    segments_.add_live_size(extents_.front().last_record, -int64_t{extents_.front().size});
    extents_.pop_front();
  }
}

void ReplicaIndex::apply_entries(LogAddress address, const RecordHeader& header) {
  const Extent added{header.first_index, address, header.entry_count,
                     static_cast<uint32_t>(sizeof header + header.body_size)};
  last_record_ = address;
  const bool is_append = header.kind == RecordKind::append;
  if (is_append && added.first_index != end_index_) truncate(added.first_index);
  if (added.entry_count == 0) {
    open_record_count_ = 0;
    return;
  }
  segments_.add_live_size(address, added.size);
  if (!is_append) {
    erase_extents(added.first_index, added.get_end_index());
    extents_.insert(extents_.begin() + find_extent_offset(added.first_index), added);
    end_index_ = std::max(end_index_, added.get_end_index());
    return;
  }
  end_index_ = added.get_end_index();
  if (open_record_count_ != 0 && open_record_count_ < max_extent_record_count) {
    Extent& last = extents_.back();
    if (get_sequence(last.last_record) == get_sequence(address) &&
        last.size + added.size <= max_extent_size) {
      last.last_record = address;
      last.entry_count += added.entry_count;
      last.size += added.size;
      ++open_record_count_;
      return;
    }
  }
  extents_.push_back(added);
  open_record_count_ = 1;
}

void ReplicaIndex::erase_extents(LogIndex first_index, LogIndex end_index) {
  open_record_count_ = 0;
  auto extent = extents_.begin() + find_extent_offset(first_index);
  while (extent != extents_.end() && extent->first_index < end_index) {
    // Any subrange of an extent is a valid extent, so the parts outside the range stay.
    const Extent original = *extent;
    extent = extents_.erase(extent);
    segments_.add_live_size(original.last_record, -int64_t{original.size});
    const auto keep_part = [&](LogIndex part_first_index, LogIndex part_end_index) {
      if (part_first_index >= part_end_index) return;
      const auto entry_count = static_cast<uint32_t>(part_end_index - part_first_index);
      extent =
          extents_.insert(extent, {part_first_index, original.last_record, entry_count, original.size}) + 1;
      segments_.add_live_size(original.last_record, original.size);
    };
    keep_part(original.first_index, first_index);
    keep_part(end_index, original.get_end_index());
  }
}

void ReplicaIndex::truncate_at_first_hole() {
  const auto extents = find_extents(get_base_index() + 1, SIZE_MAX);
  truncate(extents.empty() ? get_base_index() + 1 : extents.back().get_end_index());
  std::vector<LogFragment> fragments = descriptor_.state.fragments;
  std::erase_if(fragments, [&](const LogFragment& fragment) {
    const auto found = find_extents(fragment.base.last_removed.index + 1, SIZE_MAX);
    return found.empty() || found.back().get_end_index() <= fragment.last_index;
  });
  descriptor_.state.fragments = std::move(fragments);
}

std::vector<Extent> ReplicaIndex::find_extents(LogIndex first_index, size_t max_size) const {
  std::vector<Extent> result;
  if (first_index <= get_expired_index()) return result;
  size_t size = 0;
  for (size_t offset = find_extent_offset(first_index); offset < extents_.size(); ++offset) {
    Extent extent = extents_[offset];
    if (extent.first_index > first_index || (!result.empty() && size + extent.size > max_size)) break;
    extent.entry_count -= first_index - extent.first_index;
    extent.first_index = first_index;
    first_index = extent.get_end_index();
    size += extent.size;
    result.push_back(extent);
  }
  return result;
}

std::vector<Extent> ReplicaIndex::find_last_extents(LogIndex first_index, LogIndex last_index,
                                                    size_t max_size) const {
  std::vector<Extent> result;
  size_t size = 0;
  LogIndex end_index = last_index + 1;
  size_t offset = std::min(find_extent_offset(last_index) + 1, extents_.size());
  while (offset > 0 && end_index > first_index && (result.empty() || size < max_size)) {
    Extent extent = extents_[--offset];
    if (extent.first_index >= end_index || extent.get_end_index() < end_index) break;
    extent.first_index = std::max(extent.first_index, first_index);
    extent.entry_count = std::exchange(end_index, extent.first_index) - extent.first_index;
    size += extent.size;
    result.push_back(extent);
  }
  std::ranges::reverse(result);
  return result;
}

size_t ReplicaIndex::find_extent_offset(LogIndex index) const {
  return std::ranges::partition_point(extents_,
                                      [&](const Extent& extent) { return extent.get_end_index() <= index; }) -
         extents_.begin();
}

void ReplicaIndex::truncate(LogIndex end_index) {
  erase_extents(end_index, LogIndex{UINT64_MAX});
  end_index_ = end_index;
}

}  // namespace tracksplit::storage
